# A lost machine on a full fleet

## The problem

[At the full size](where-the-time-goes.md) one machine was lost, and an empty one took its address 75 s later. Bulk rows stopped for 100 s, and copies of four shards moved. The record of `status` shows the chain:

1. After the grace time, the lost staging copy went to one machine and the search copy to another. A repair was allowed to fill a node to 110% of the point at which it stops bulk rows.
2. The second machine now counted as full, so its *own* shard's staging copy fled to a third.
3. The replacement came while the repair was still under way. A copy that is moving was never reconsidered, so a slow machine gave it a third shard.
4. That emptied the slow machine, which then took a fourth shard from the first host. It did not take the guest, since shards were planned in the order of their numbers.

## What was changed

| Rule | Which step it ends |
|---|---|
| A repair fills a node to 95% at most. Only a drain, or a shard with one live copy, may go to 110% | 1 and 2 |
| What a node measures beyond the model of its copies counts against its taking another | 1, on a machine with leftovers or a late compaction |
| A copy that is still arriving beside others turns to an empty node at once | 3 |
| While a placed copy's node is away, nothing moves except for room | 3, if the replacement comes within the grace time |
| Shards are planned from the one that moved last | 4 |
| [A mark for stolen time](slow-nodes.md) moves no data | 3 and 4 |

The other choice was never to repair onto a machine that holds a shard. That is simpler, but a cluster with room would then stay at two copies until somebody came.

## The test

`FleetLayoutTest` loses a machine of 48 at three densities, and replaces it early or late, at its own address or a new one. No disk may pass 95%, and no other shard may change. Eleven of its twelve cases failed before.
This has run only against the planner's model, and not on real machines.

## What is left

A copy that was turned away from its first target goes on arriving there until the replacement has caught up, since only the placement says whether a copy is whole.
