# tls-command-outlasts-pause

Status: fixed
Rank: 2

Over TLS, a woken node applied a command that came on a new connection.

## Who found it, and how it showed

A tester of the fixes for [late requests](../late-requests.md), a model that wrote none of them.

## The cause

Only the handshake's first message had waited, and the request's own bytes were fresh.

## The fix

A request that follows its handshake within a second dates from the connection's first bytes.

## The test

`LateRequestsTest.aCommandWhoseFirstBytesWaitedThroughAPauseIsDropped`.

## The cost

One system call for each connection.
