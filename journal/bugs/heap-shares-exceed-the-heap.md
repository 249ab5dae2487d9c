# heap-shares-exceed-the-heap

Status: fixed
Rank: 2

The bounds on what a node holds added up to more than its heap.

## Who found it

A model that read the code.

## How it showed

By adding them up, to over 140%. No crash was traced to it.

## The cause

Each share was chosen alone, and the queues of writes counted again for each shard that a node led.

## The fix

The shares that requests fill are [pooled](../heap-shares.md), and several others are smaller.

## The test

`MemoryBudgetTest.allThatCanBeHeldAtOnceFitsTheHeap` and `floodsOfEveryKindShareAFifthOfTheHeapAndNoneIsShutOut`.

## The cost

Caches are smaller, and floods of several kinds at once are refused sooner. The cost in speed was not measured.
