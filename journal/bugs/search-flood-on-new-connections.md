# search-flood-on-new-connections

Status: fixed
Rank: 3

In a flood over 8,000 new connections, a writer's new connection waits up to 16 s.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

The listening socket's queue stood at its limit, and drained by about 290 a second.

## The cause

`PacedAccepts` takes 64 connections for each turn of the event loop, and a turn grows with the connections. This comes from reading the code.

## The fix

After a long turn it takes four connections for each millisecond of it, up to 2,048, or 512 with TLS.
In one run of the case, the queue was then empty after four seconds, the slowest edit waited 2.7 s, and the node answered 97% of its capacity.
The flood was not run with TLS, where a new connection also waits for the handshakes before it.

## The test

`FloodTest.aCrowdMovesNoSlowerWhenTurnsGrowLong`. With TLS this fix was not enough, and [`NewConnections` has replaced it](../sharing-searches.md#thousands-of-new-connections).

## The cost

While a crowd connects, open connections wait longer for their turn. The slowest read on one took 0.6 s, where the tester saw 0.4 s.
