# merge-exhausts-small-heap

Status: fixed
Rank: 2

A node with a small heap and millions of small items ran out of heap before it throttled.

## Who found it

A model that filled nodes with [several shapes of data](../heap-shares.md#full-nodes).

## How it showed

With 128 MB, the node died at about 2.2 million items, in three of three runs with one number an item, and in one with vectors.

## The cause

A merge moves each document, and views may still read its old place, which takes 16 bytes of heap. A merge could have 3 million documents on any heap. The one stack trace that was taken ends there.

## The fix

A merge has at most one document for each 384 bytes of its shard's part of the heap, but always 100,000. Both shapes then throttled, lived and started again, in one run each.

## The test

`MergeChoiceTest.aMergeFitsItsShardsPartOfTheHeap`.

## The cost

With under 1.1 GB of heap for each shard, a large shard has more segments, which slows searches. That was not measured.
