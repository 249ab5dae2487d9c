# Two copies hold the cut

## The problem

The cut rested on one search copy in two ways, and losing that node then stopped searches. In a first load the other replicas [closed their indexes](building-once.md).
At any time, replicas that were 800 ms late were not waited for. A new assembler also released as soon as its first replica had answered.

Since 0.7.0 [a third replica may rest](resting-copies.md) in a load, and [a closed load](closed-loads.md) is built once. The rule below holds whenever a cluster serves.

## The rule

Every replica indexes. `Straggling` gives each one a standing.

| Standing | When | Who waits for it |
|---|---|---|
| Prompt or awaited | It is at work, and the cut has stood for under 2 s | The cut, if it has no other second copy |
| Let go | The cut has stood for 2 s | Bulk rows. Live writes too, if the cut rests on one copy and this one has moved in the last 3 s |
| Out | It is dead, refuses calls, is being scanned, has been behind for 30 s, or did not answer a new assembler in 800 ms | Nobody, until it is prompt again |

A change may wait for the release under way and then for its own, so twice the patience must fit into the 5 s. It must also stay below the 2.5 s after which a leader tries another assembler.
Without pacing by the second copy, a lone fast replica would set the pace of writes, and slower ones would never reach the cut again.

## What was removed

`Rest`, `FirstLoad`, `BuilderChoice`, copies of files in rounds, the practice after a rest, and the header `Freshet-Busy`. Commit `63db10ec` holds them.
The fault `kill-builder` waited for a rest, so it now kills one of the search nodes during the first load. Its checks are the same.

In an upgrade, a 0.5.0 leader and assembler may still let 0.5.0 replicas rest. A 0.6.0 node ignores the name of a builder, sends whole copies to a replica that rests, and only probes one.

## The cost

About 30% of a first load's speed, by the earlier runs. Freshness and throttling follow the second fastest replica. With two search copies, a frozen one holds the cut for up to 2 s, where it held it for 0.8 s.

## What went wrong

The first test of late copies failed with the fix. Its simulated heap of 256 KiB lost its notices during one slow generation, so every replica had to scan.
