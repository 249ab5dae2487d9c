# restore-to-other-shape-refuses-resends

Status: fixed
Rank: 2

After a restore into shards of other ranges, writes that the backup lacked were refused as too old when they were sent again.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

Of 160,000 resent `add`s, 9,599 were `invalid` though they were in no row of the backup.

## The cause

Shards are copied at different moments. A new shard merged the windows of all old shards that overlap it and kept the highest
floor, so the floor of one that was copied late bound the items of one that was copied early.

## The fix

A window whose old shard covers only a part of the new one is kept apart, with its range of hashes, and is asked only about items
in that range. It moves in a split, goes into later backups with its range, and is dropped once the writer's own floor has passed
it.

## The test

`WriterWindowsTest.restoredFloorBindsOnlyTheItemsOfItsOldShard`.

## The cost

A restored shard keeps a writer's windows of all its old shards, on disk. The format of backups is unchanged, and existing ones
have the ranges.
