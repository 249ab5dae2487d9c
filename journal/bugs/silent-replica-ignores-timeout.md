# silent-replica-ignores-timeout

Status: fixed
Rank: 3

When a SQL lookup's replica went silent, items stayed hidden for 10 s whatever `timeout_ms` said.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

Four items in a row took 10.3 s each, though the primary was well.

## The cause

Connecting and logging in had fixed timeouts of 10 s, which one silent server used up for all those of a URL.

## The fix

They follow the caller's patience, rounded up to a second, and each listed server has its own share.

## The test

`SqlLookupTest.silentServerLeavesTimeForTheNextInTheUrl`.

## The cost

A server must accept a connection within 3 s, unless the URL sets `connectTimeout`.
