# fan-out-ignores-room

Status: fixed
Rank: 1

The copies of parents reached their items with no check of room, so 100 acknowledged lines ran a node out of heap, again after a restart.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

With a heap of 256 MB, 120,000 items and then their 100 creators, each with 200 numbers. The node ended 7 s later.

## The cause

`Room` charged only batches of changes. A spread, or the answer to a link, was let through, and the parent was charged as one row.

## The fix

`CopyRoom` charges each copy to the shard that takes it, for the values that it adds, and cuts the batch to what fits. A parent with no room waits by itself.
A ban draws on the reserve, and so does the answer for an item whose link was set. While parents wait for room, a ban is taken up ahead of them.

A split kept its moved items until the earlier fan-outs had ended, which could now wait for the room of those very items. It keeps only the parents.

## The test

`CopyRoomTest`

## What it cost

While a node is short, an acknowledged parent may have reached only some items. `status` then names the shortage and calls the group behind, and the tokens of
later parents in that shard wait. Once the reserve is spent, a ban [only hides its items](wide-bans-spend-takedown-reserve.md), and an item whose link changes stays pending.
