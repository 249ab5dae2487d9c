# erasure-takes-room-for-items

Status: fixed
Rank: 2

The copy of an index took memory that the node lacked, and edits were refused meanwhile.

## Who found it, and how it showed

A tester, a model that wrote none of the code, found it in 0.5.0. A node went from 72% of its room to 142%.

## The cause

Only the disk was checked, and only at the start.

## The fix

A copy begins only within 80% of the room, and is dropped at 84%, on a short disk, or when a split or a build makes it wait. Without room, the replica is emptied and filled from staging, if it is its turn and all its peers answer. A shard's only copy waits, and `status` says why.
A staging store now asks for the room of its compaction too.

## The test

`CleaningTest` and `FullDiskTest`.

## The cost

On full nodes a shard has one search replica less while each is filled in turn.
