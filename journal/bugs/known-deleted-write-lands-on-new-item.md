# known-deleted-write-lands-on-new-item

Status: fixed
Rank: 2

A line that was answered `deleted` landed on the new item when a second copy of its request arrived.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

A request had a versioned put for a deleted id, and then that id's creation. Sent twice, it left the old item's value on the new
one.

## The cause

A line with a version that meets a tombstone left no trace, so its copy was above the floor of the new item.

## The fix

`LinesBeforeCreations` names such a line, from its item, its group, its version and that of the creation that follows it in its
request. The name is remembered as a writer's seq is, so it moves in splits and goes into backups. A copy of the line is
`superseded`.

A first fix let the shard look for the creation in the line's batch. But a gateway cuts a request into slices of 8,192 lines or 2 MiB,
and a shard's share of those into batches of 512 KiB, and a leader may throttle the creation alone. Now the sender finds such lines in the
whole request, and each batch lists its own.

## The test

`CopiedRequestTest`, and `WriterWindowsTest.copyOfABatchDoesNotPutItsDeletedLineOnTheNewItem`. Both kinds of cut were also tried on a real node.

## The cost

One small key for each such line, for good. A pass over each live request, and a second one if it has a creation.

## What was set aside

Raising the floor for each `deleted` answer, or at the creation. A value that was meant for the new item, and came just before its
creation, could then never be sent again.
