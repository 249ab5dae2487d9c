# known-deleted-write-lands-on-new-item

Status: open
Rank: 2

A line that was answered `deleted` lands on the new item when a second copy of its request arrives, if the line and the creation went in different batches.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

A request had a versioned put for a deleted id, and then that id's creation. Sent twice, it left the old item's value on the new
one.

## The cause

A line with a version that meets a tombstone left no trace, so its copy was above the floor of the new item.

## The attempt

`LinesBeforeCreations` names such a line, from its item, its group, its version and that of the creation that follows it in its
batch. The name is remembered as a writer's seq is, so it moves in splits and goes into backups. A copy of the batch is
`superseded`. The case's script now passes.

What remains: a gateway cuts a request into slices of 8,192 lines or 2 MiB, and a shard's share of those into batches of 512 KiB.
If such a cut falls between the line and the creation, the shard cannot tell the copy from a line that is meant for the new item.

## The test

`WriterWindowsTest.copyOfABatchDoesNotPutItsDeletedLineOnTheNewItem` shows the part that is fixed.

## The cost

One small key for each such line, for good.

## What was set aside

Raising the floor for each `deleted` answer, or at the creation. A value that was meant for the new item, and came just before its
creation, could then never be sent again.
