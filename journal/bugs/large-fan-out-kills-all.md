# large-fan-out-kills-all

Status: fixed
Rank: 1

One write of a 900 KB parent with 1,500 items killed the cluster for good.

## Who found it

An independent tester, a model that wrote none of the code, found it on release 0.3.0.

## How it showed

The write was `applied`, and the nodes then ran out of heap, again at each start.

## The cause

A round of a fan-out was sized in items, and each item got a copy of the parent on the heap: 900 MB in one entry.

## The fix

A round copies at most 4 MiB, and always reaches at least one item. What it rewrote counts towards the backlog of large values. Entries that
0.3.0 has logged are applied through scratch files. See [the design](../work-in-bytes.md).

## The test

`LinkedGroupsTest.aLargeParentReachesItsItemsAFewAtATime` and `LargeRewritesTest`.

## The cost

The fan-out of a parent of over 4 KiB takes more rounds. It is still copied to each item: that case writes 1.35 GB, which takes far longer
than 5 s.
