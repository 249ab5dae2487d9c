# split-waits-for-room-for-ever

Status: fixed
Rank: 1

A split that ran short of room waited for ever, and meanwhile no copy moved to the nodes that were added to make room.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

Three empty nodes got no copy in 90 s. The split stood at 8%, and every bulk row was throttled.

## The cause

The split waited for room, and the planner made no optional move during a split. Moving a copy off a full node counted as optional.

## The fix

During a split, copies still move off nodes that are full, those of the new shard included.

## The test

`FleetLayoutTest.fullNodesGiveCopiesToAddedOnesAlsoWhileASplitWaitsForRoom`.

## The cost

A split takes over only once such a move of its shards has ended.
