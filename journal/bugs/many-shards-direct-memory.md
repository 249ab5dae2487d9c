# many-shards-direct-memory

Status: fixed
Rank: 2

A node with over about 170 search replicas stopped for want of direct memory after a few small edits.

## Who found it

An independent tester, a model that wrote none of the code. It was also found as `many-shards-exhaust-direct-memory`.

## How it showed

With 192 shards and a heap of 1 GiB, editing 2,000 titles stopped the node, and again after a restart.

## The cause

Each log of each index took a buffer of 1/512 of the heap, however many indexes there were.

## The fix

Past 32 indexes, the buffers shrink with their number, so that all open ones take a quarter of the heap's size.

## The test

`IndexMemoryTest.theLogBuffersOfManyIndexesFitTheDirectMemoryOfTheirNode`.

## The cost

Such a node has more and smaller files, each of which takes a mapping.
