# table-of-one-row-never-ends-its-snapshot

Status: fixed
Rank: 3

A repeated snapshot marked its source for good if its first table had one row.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with real Debezium.

## The cause

Debezium marks that row only as the first.

## The fix

`SnapshotEnds` takes Connect's commit for the end or, without `connect`, a later change in each partition. See [Debezium's rows](../debezium-rows.md).

## The test

`DebeziumSnapshotsTest.snapshotWhoseOnlyRowIsMarkedAsFirstEndsWithConnectsCommit`

## The cost

None.
