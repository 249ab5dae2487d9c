# copy-needs-room-for-two-stores

Status: fixed
Rank: 1

A node whose disk was half full never caught up after a restart: each copy filled the disk, was thrown away, and began again.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

A node with 790 MiB of data and 710 MiB free began a copy every 30 s, for good. `status` never named the replica.

## The cause

The old store was kept until the new one was whole, so a copy needed room for both.

## The fix

A leader says with each page whether the other voters run, keep up, and are a majority. If so, and under 256 MiB are free, the reader halts, deletes
the old store and goes on with the same copy. It keeps its log and its vote, since an acknowledged entry may be on only one other disk. Otherwise the
store stays, and `status` says that there is no room.

## The test

`BadDiskTest.copyThatDoesNotFitBesideTheOldStoreTakesItsPlace` and `butNotWhileTheOtherStoresAreNoMajority`.

## The cost

The node is short of disk for the seconds before it deletes the store, and the replica does not vote from then until the copy ends.

## What remains

A copy arrives uncompressed. One that is larger than the whole disk still does not fit, and `status` says so.
