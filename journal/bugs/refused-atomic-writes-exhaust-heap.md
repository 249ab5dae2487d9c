# refused-atomic-writes-exhaust-heap

Status: fixed
Rank: 2

Refused atomic writes stayed on the heap without bound, and killed a shard's replicas together. No release had this.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. Two of three nodes with heaps of 256 MB died after 497,000 refusals.

## The cause

The fix of [refused-atomic-write-lands-later](refused-atomic-write-lands-later.md) keeps each refusal as a writer. Only a line with a seq closed writers' windows.

## The fix

A refusal closes them too.

## The test

`RefusedWritesTest.refusalsLeaveTheHeapAndAreStillKnown`.

## The cost

Each refusal still keeps one small key on disk, as every writer does.
