# snapshot-by-second-connector-withdraws-new-rows

Status: fixed
Rank: 2

A sweep withdrew rows that another connector had streamed after the snapshot was taken.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with real Debezium.

## The cause

Only offsets were compared.

## The fix

A value is kept if its time is after the snapshot's, and its position or its time of sending agrees. See [Debezium's rows](../debezium-rows.md).

## The test

`DebeziumSnapshotsTest.sweepSparesARowThatWasInsertedAfterItsSnapshotWasTaken`

## The cost

None.
