# snapshot-at-reused-offsets-keeps-searches-closed

Status: fixed
Rank: 2

After a partition lost a snapshot's end, the next snapshot was ignored and searches stayed closed.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, with three real brokers and real Debezium.

## The cause

`Snapshot.Marker.isBefore` compared offsets without their leader epochs.

## The fix

The fix of [its sibling](snapshot-after-unclean-election-keeps-deleted-row.md), commit f478ec98, orders markers by epoch first. The case was filed as open from a run before that commit, and is right since.

## The test

`SnapshotTest.lostEndOfAPartitionIsBeforeWhatTookItsOffsets`.

## The cost

None.
