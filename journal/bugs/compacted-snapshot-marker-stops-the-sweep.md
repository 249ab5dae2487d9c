# compacted-snapshot-marker-stops-the-sweep

Status: fixed
Rank: 2

A snapshot whose first row compaction had taken was neither swept nor named.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with real Debezium.

## The cause

A snapshot counted only with both its marked rows.

## The fix

`SnapshotEnds` takes the earliest row with the snapshot's position for the first. Connect's commit, or a later change at the end of each partition, stands for the last. See [Debezium's rows](../debezium-rows.md).

## The test

`DebeziumSnapshotsTest.snapshotIsSweptThoughCompactionTookAMarkedRow`

## The cost

A few more writes to the control group for each snapshot.
