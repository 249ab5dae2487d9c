# delete-of-old-row-without-id-stays-served

Status: fixed
Rank: 2

With the id outside the key, the delete of a row that was older than the retention left its item served.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with real Debezium.

## The cause

The lost delete was only a dead letter, which closes nothing.

## The fix

It is a gap now, since nothing names the item. A snapshot ends it. See [Debezium's rows](../debezium-rows.md).

## The test

`DebeziumKeysTest.rowWhoseIdTheTopicNoLongerShowsClosesSearches`

## The cost

Searches close until that snapshot. `REPLICA IDENTITY FULL` prevents it.
