# edits-spend-takedown-reserve

Status: fixed
Rank: 2

Edits that widened the index's columns spent the reserve, and from then on every takedown that added a value was `throttled`.

## Who found it

A fixer, a model, by reading the code of columns. It was then shown on real processes.

## How it showed

One healthy node of 256 MB, with 98,000 items that had 200 scores of 0 each. After 197 of them got real scores, 8 of 8 takedowns were `throttled`.

## The cause

A page of equal values takes one bit for each, and 64 after one value far from them. An edit is charged nothing. The reserve counted as spent whatever had filled it.

## The fix

Once the reserve is spent, a node still grants a little each second to changes that do hide an item that exists: a 64th of what is left below 95% of its heap. That is slow enough for the collector's measure to stop it.

## The test

`RoomTest.takedownsOfItemsThatExistOutlastTheReserve` and `HeapRoomTest.takedownsGoOnPastTheReserveUntilTheHeapIsAllButFull`.

## The cost

One field in an allowance.

## What came after

The widening itself was fixed later: [edits-widen-columns-past-heap](edits-widen-columns-past-heap.md).
