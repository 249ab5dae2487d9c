# edits-widen-columns-past-heap

Status: fixed
Rank: 2

Where many numeric fields held nearly equal values, a few edits to very different ones could run a search node out of heap.

## Who found it

A fixer, a model, by reading the code of columns. It was then shown on real processes.

## How it showed

One healthy node of 256 MB, with 170,000 items that had 200 scores of 0 each. After 85 of them got real scores, the node ended. One run.

## The cause

A page of 4,096 equal values took 520 bytes, and 32 KB after one value far from them. An edit is charged nothing, since a shard's leader does not know the pages.

## The fix

- A page keeps the values that it has no code for in a small table, for as long as that is smaller than a wider page. So it grows by about 25 bytes for each. Checkpoints keep their format: the outliers are listed after the codes.
- Growth is then slow enough to stop. Once a node's items hold 55% of its heap, edits are `throttled`. New values stop at 40%, and the reserve ends at 48%.

The same node now serves the 85 edits. When all 170,000 items were then edited as fast as one client could, it took 30,262, throttled the rest, and applied a takedown and a delete.

## The tests

`ColumnsTest.oneEditGrowsAPageOfCloseValuesByLittle` and `snapshotsAndCheckpointsHoldWhileOutliersComeAndGo`, `RoomTest.nodeThatEditsHaveFilledStopsThemButNoDeleteOrTakedown` and `ownerThatCanHideStillTakesItemsDownWhileItsEditsAreStopped`, and `HeapRoomTest.editsStopOnlyWhenItemsAreFarPastTheReserve`.

## The cost

In a page with outliers, reading one of them or an absent value takes a lookup in a hash table. That was not measured.
A node whose items hold over 55% of its heap, as after a restart with less of it, now throttles edits, which it took before.

## What was tried

At first each growth of a table read the whole page, to find its range. The flood above then stalled for 9 s. The range now comes from the page's base and its outliers.

Counting each narrow page at its full width is sound too, but a cluster that is healthy today could open far past its limit.

## What remains

Two kinds of edit are never stopped, since takedowns may wait behind them: those of a hiding group other than the owner, and the copies of a parent. They too widen a page only gradually.
The limit is told once a second, so a node with a small heap and many cores might take too much before it holds. Neither was shown.
