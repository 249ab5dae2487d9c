# Laying a fleet out by its data

## The problem

Release 0.2.0 gave each staging node a shard. On 48 machines with 25 million items, changes alone filled half the fleet, because each
shard pays for its own rounds, and a search asked 48 shards. Eight shards with six search copies were no cure: the first load fell from 64,000 to
42,000 items a second, and the larger replicas left the page cache.

## One copy a machine

With a third as many shards as machines, each machine holds exactly one staging and one search copy. That is the fewest shards that still use
every disk. The count is rounded down: rounding up would give some machine two copies, and at 1.56 million items a shard (5.5 GB of an 8 GiB disk) two do not fit.
For the same reason the count follows the smallest zone. Below nine nodes, the fewest shards are taken that leave the fullest node within 25% of an even share.

The old rule split at 1.5 nodes' shares. Scaled by three it would split 3 shards into 6 at 14 machines. Four of them would then hold two halves, exactly
as much as before, and every search would ask twice as many shards. So a split for growth now waits until each copy of the halves has its own machine.

The price is coarseness. At that density a lost machine's copies fit nowhere, and 0.2.0 would have put them on a full disk. So nodes now report their use,
and a repair waits for a machine with room. A node is judged by the widths of the shards that it is given, times the median measured size of a width.
Its own measurement would lag by minutes behind a copy that is arriving.

## Speed: two wrong guesses

**The first measure followed the node's own load.** It timed a small native task by the thread's CPU clock, and took the upper quartile of a minute's samples. I expected the CPU
clock to hide the node's own work. On 48 real machines, about 30 nodes published a new speed within the first minute of the first load, and leaderships moved 46 times in 3.5 minutes (some
of them because one machine kept losing its own). The likely cause is that two virtual cores share a physical one. And that clock missed what mattered most there: one machine got 0.7 of its 2 cores from its host.
The measure is now the best time ever seen, times the share that the host did not steal in the second worst of the last 30 busy periods. A relieved machine
has less stolen, so a short memory would hand its work back.

**Slow machines all went to the last shards.** A slow node's higher cost made the chooser use up every other machine first, so the last shards had only slow
machines, leader included. A test of 48 random speeds found it. Empty machines are now dealt out by rows: the fastest third lead, and the slowest leader gets the fastest followers.

The starved machine also lost its leadership and was handed it back within 2 s, again and again, which alone held the fleet's p99 at 2 s. A second loss now makes it wait.

## Further search copies

The plan was to fill all spare room with copies. By arithmetic that loses. A search costs the same on any copy, so copies on machines that already search add no capacity,
while three more copies at 80,000 changes a second cost 240,000 applies a second: 8.6 cores at 36 µs each, and twice the publications. So a further copy is made only where it brings cores
into use: on a machine without one, and as a stand-in for a slow machine's. Filling all room was not built, so this is not a measured comparison.

Moving a slow machine's copy to a fast one would cost no applies. But it would have to be rebuilt there when the data grows, whereas a further copy is simply dropped.

## Bundles instead of merges

A merge needs two logs, two sequences and every token of both to become one. Placing shards together needs one field. The first shard of a bundle is balanced
as if the others did not exist, and they favour its nodes. Grouping by shard number needed no field, but one lost machine would have changed the group size and moved
everything. Leaders stay independent within a column, which spreads them better. Bundled shards still commit separately, so this saves messages and not rounds.

## What was checked

| Check | Result |
|---|---|
| Ten real processes, grown by 0.2.0 with six scattered shards, then restarted on this code under 500 changes and 30 searches a second | Three columns and two further copies within the 90 s run; every answer right. The machine was overloaded, so it shows nothing about freshness. |
| `bench --scenario drain --nodes 4 --cores 0 --items 30000 --rate 500 --queries 20`, one run | Passed, with freshness p99 at 626 ms |
| The same with `--scenario grow --nodes 5`, one run | Every answer right, but **freshness failed**: p99 4.1 s, worst 6.1 s. Other work kept 30.6 of the machine's 32 cores busy, and the run was not repeated on cores of its own, so the cause is not known. |
| Simulator: `regroup` 12 seeds, `grow` 9, `fleet` on 48 nodes 1, `split` 30, `ambush` 60, `random` 180 | One failure, below |
| `FleetLayoutTest`: 100 histories of speeds, sizes and failures | Each comes to rest with every copy |

Room was tested only against a model of the sizes, never on a disk that really filled.

## Left open

- **A group can stay without a leader.** At commit `f8e49a6`, `simulate --nodes 5 --seed 1 --scenario random` never heals, though nothing is lost. The log suggests this: a leader appends a learner's promotion and is cut off. The next leader's
  first entry reaches only that learner, and then its own log is destroyed. The old leader needs three votes of four, and the learner, which cannot stand itself, refuses it.
- A fleet near full cannot gather bundles, because each move needs room for one more copy first. It would need swaps.
- Every node still sends its heartbeats to the control leader, so that node's connections grow with the fleet.
- A node's number of cores is not weighed, and the limit for a split counts items, not bytes.
