# blocking-snapshot-cancels-earlier-sweep

Status: fixed
Rank: 2

A blocking snapshot in the same backlog cancelled the sweep of a whole one.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with real Debezium.

## The cause

Its markers replaced the earlier ones.

## The fix

`SnapshotLog` keeps the two kinds apart. A blocking one that is of no use also leaves an earlier one's question alone. See [Debezium's rows](../debezium-rows.md).

## The test

`DebeziumSnapshotsTest.blockingSnapshotCancelsNoSweepOfTheSameBacklog`

## The cost

None.
