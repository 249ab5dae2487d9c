# rewritten-takedown-row-is-lifted-meanwhile

Status: fixed
Rank: 1

A transaction that deleted and inserted takedowns lifted them in between.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, before 0.6.0 was released. It showed on real processes, with real Debezium.

## The cause

Only an owner's delete waited for its insert.

## The fix

The removal of a value that may hide waits too, in children as well. See [Debezium's rows](../debezium-rows.md).

## The test

`DebeziumKeysTest.takedownThatOneTransactionWritesAnewIsNeverLifted`

## The cost

A pardon by a delete takes two to three seconds longer.
