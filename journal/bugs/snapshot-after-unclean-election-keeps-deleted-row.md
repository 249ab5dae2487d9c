# snapshot-after-unclean-election-keeps-deleted-row

Status: fixed
Rank: 2

After a partition had lost its end, the snapshot that ended the gap kept a deleted row.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with real Debezium.

## The cause

An offset of the lost end passed for later than the snapshot.

## The fix

Sweeps and markers compare leader epochs before offsets. See [Debezium's rows](../debezium-rows.md).

## The test

`SnapshotTest`

## The cost

Two more requests to the brokers for each partition of a sweep.
