# waiting-row-turns-read-events-into-a-gap

Status: fixed
Rank: 2

One row that waited behind a snapshot stopped all commits of offsets, and retention then made a false gap.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with real Debezium.

## The cause

The reader committed only while nothing waited.

## The fix

`SafeOffsets` holds back only the partition in which an event waits. That partition can still pass its retention if the database has no further change. See [Debezium's rows](../debezium-rows.md).

## The test

`DebeziumSnapshotsTest.takedownOrDeleteThatWaitsBehindASnapshotHidesItsItem`

## The cost

None.
