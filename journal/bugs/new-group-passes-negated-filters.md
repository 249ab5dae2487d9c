# new-group-passes-negated-filters

Status: fixed
Rank: 2

A derived or linked group that hides nothing was absent, and not pending, until its first pass reached an item. A negated filter let that item through, and the reply had no mark.

## Who found it

An independent tester, a model that wrote none of the code, on real processes. With 400,000 items it lasted 10 s for a derived group, and 33 s for a linked one.

## The cause

Such a group is added in place, so no indexed record is built again, and a rule in `RecordBuilder` would reach none of them. The index marked only the items whose cell was pending.

## The fix

One rule, `FirstPasses`: an item that has a group's input, or waits for it, and has no cell of the group, counts as pending in every filter and in `without`. That includes a key's filter in gets and in the feed.
The index marks such items as it writes them. When it learns of a new group, it also sweeps its records, and keeps the sweep's place in a column, so a restart goes on from there.
For an item that the sweep has not come to, or at a cut from before the group, a search reads the item's record. So the answer is the same at every step.

A second index for each addition would have been simpler, but needs room for two, and the manual promises that the group applies at once. A doubt would have closed those searches for the whole pass.

## The test

`NewGroupTest`, all of whose cases fail without the fix. On a real node with 100,000 items, every count of a negated filter was exact from the moment of the change: for a linked group, for a derived one through a kill, and for one that came with a second index.

## The cost

The sweep reads 4,096 records of a shard every 200 ms. Until it ends, a search that negates the new group reads records too, and may time out on a large shard. The slowest such count above took 1.9 s, on a busy machine.

## What remains

A get or a hit still shows such an item without the group, and not with `pending`.
A group that is added before `upgrade finish` is treated as in 0.5.0, which would not end the marks after a rollback.
