# reads-go-back-by-outside-clocks

Status: open
Rank: 2

Behind a snapshot a row can show an older change, if the database's clock is ahead of Kafka Connect's.

## Who found it, and how it showed

It was known from the manual and the journal of 0.5.0. A model that listed the promises counted it as a bug.

## The cause

Only Connect dates the reading of a row, and only the database dates a change.

## The fix

One half is done: a partition that is added takes its topic's first position, so its first snapshot counts as a later one.
The clocks remain. The next step is to measure the database's lead from changes whose `source.ts_ms` exceeds their `ts_ms`, keep it in the bookmark, and add it to `aheadUntil`. A topic without such a change gives no measure. See [Debezium's rows](../debezium-rows.md).

## The test

`DebeziumSnapshotsTest.changeBehindTheSnapshotOfAnAddedPartitionWaitsUntilConnectHasCommitted`. `olderChangeWaitsThoughTheDatabasesClockIsAhead` is expected to fail.

## The cost

None.
