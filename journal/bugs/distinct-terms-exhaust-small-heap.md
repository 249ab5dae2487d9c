# distinct-terms-exhaust-small-heap

Status: fixed
Rank: 2

Tens of millions of distinct words or keywords exhausted a heap of 256 MB or less before the node throttled.

## Who found it

A model that filled nodes with [several shapes of data](../heap-shares.md#full-nodes).

## How it showed

With 128 MB, nodes died at about 200,000 items of 50 keywords or 100 words. With 256 MB, one died at 568,000 items, and another lived until its run ended at 895,000.

## The cause

The overlays' budget was 6% of any heap, though a node holds about 48 MB whatever its heap. With distinct terms, drains fall behind, so full overlays wait beside the open one, and old views hold others.
In the dump of a node that died with 128 MB, overlays took about 40 of 98 live MB. Their arrays of 2 to 2.5 MB each filled a region of 4 MB besides.

The first guess, a merge's table of terms, did not mend it. That table now lies outside the heap all the same.

## The fix

Overlays and lists of items are sized by one share, from which the idle node's part is taken first. Only the lists were before.
Indexes that run without a node, as in tests and benchmarks of the index, have no such part, and keep their sizes. With the smaller overlays, the first load of `LargeSegmentsTest` ran out of heap, since it keeps every view until a large segment appears.
With 128 MB and 50 keywords an item, the node had died at 180,000 items. It now throttled at 1.43 million, and started again.
With 100 words an item it held 1.0 million when its run ended, short of its limit, and started again. Each figure is one run, and 256 MB was not run again.
The case is a race: on a crowded machine, the node also lived through it without the fix.

## The test

`IndexMemoryTest.overlaysOfASmallHeapLeaveRoomForAnIdleNode`.

## The cost

Overlays are smaller, so there are more drains and merges: a third of their size with 128 MB, 84% with 1 GB and 98% with 8 GB. The speed of loads was not measured.
