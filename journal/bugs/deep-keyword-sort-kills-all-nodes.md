# deep-keyword-sort-kills-all-nodes

Status: fixed
Rank: 2

Three legal searches, sorted by a long keyword at a deep offset, killed all three nodes.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

Each search held 10,000 keys of 64 KB.

## The cause

Sort keys and facet values were counted only once they were in a reply.

## The fix

`SearchMemory` counts them as they grow. One search may hold 1/32 of the heap, and gets status 400 with that limit past it. All together may
hold 1/16. The gateway reserves each node's ranking as it arrives, and a batch turns down a member whose reply is large.

## The test

`SearchMemoryTest.sortKeysPastTheLimitAreRefusedByName`.

## The cost

Such a search is refused even when it is alone. It can page with `after`.
