# Splitting shards while serving

## The problem

A cluster kept the shards that it started with, so three shards could use nine nodes, not 100. Starting
with many would lift that, but the prototype put 8 shards at about three times the query cost of one,
which every small cluster would pay. A split has to move half of a shard's rows, debts, links and
writers' windows, and its search index, while no write is lost or doubled and no query sees an item
twice, not at all, or older than before. It may add nothing to the path of a change.

## Options (weighed; only the last was built)

| Option | Why not |
|---|---|
| Each replica forks its own store at one log entry (the first sketch) | The child's rows must exist at that entry, so either writes wait for a copy of gigabytes, or the store needs hard-linked checkpoints. A replica that catches up by a snapshot never sees the entry. A group would have to be founded with data, past the checks against old disks. And the child is born on the nodes that are already full, so everything moves twice. |
| Two new shards, and the parent retired | Nothing is left to drop or hide. But it copies twice as much, and leaves holes in the shard numbers, which some 25 places use as indexes. |
| The child mirrors the parent's sequences | Rows would stay equal byte for byte, and every fence would simply carry over. But the copy could not go through the log of changes, which holds one entry a sequence. It needs a second way into the store and the index, with its own pacing. |
| **The child is a new, empty Raft group that imports its half as a bulk job would** | Chosen. |

The child is placed like any shard, so the rows go straight to the new machines. Each imported row is an
ordinary change of the child. So debts, links, the item count, the search replicas and the pacing all
follow from code that was there, and consensus did not change by a line. The storage under it was
rewritten on the same day, and the split's code needed one adapter changed.

## The steps

1. **Copy.** The child's leader pulls a page of a scan, with the changes since the last pull to the items
   already scanned, and logs both as one entry, with the place reached. Neither leader holds anything
   that a new one needs. Following the changes *during* the scan means that it converges at any size,
   since the parent's ring of changes has to outlast only one step.
2. **Seal.** When the child is close behind and every copy of both is up, it has the parent log a seal,
   and pulls the rest. Each batch says how many children of the shard its sender knows, and a sealed shard
   refuses a batch that knows too few. That is one comparison a batch, and nothing for each change.
3. **Switch.** Once the child's search replicas hold its last import, the control leader ends the cut's
   epoch. One delta then names the next epoch, with the child's sequence as a floor, and puts the child
   in the map. The old keepers are sealed, so whoever can read the cut has the new map.
4. **Drop.** The parent turns each moved row into a tombstone, as paced work. The index takes those like
   any delete, and the write-back removes them from the store.

Until the switch the child is not among the map's shards, so no query, feed, audit or backup knows of it.

I first had the child's cut rising above 0 *be* the switch, with gateways learning routes from refused
writes, to keep the control group off that path. It needed two epoch changes, a second routing table, and
a pending shard that every reader must skip. One map that is always right is worth the price: a shard
takes no writes from its seal to the switch, and if the control group loses its majority just then, not
until it is back.

## What had to survive

| From before the split | How |
|---|---|
| `(writer, seq)` | All windows are copied, as are the dead letters of the range. They have no sequence, so the parent's leader notes which keys change during the copy, and sends only those after the seal. |
| As-of fences, and the order of a parent's values | A cell keeps its precedence. The child starts at a round number above the parent's sequence, and skips sequences whenever the parent overtakes it, so no row's sequence falls. A fence that lacks the child uses its parent's entry. |
| Tokens | Nothing to do: the child enters the cut with all that the parent ever acknowledged. |
| Feed cursors | The child joins a cursor once the parent's notices are read up to the seal. Inheriting the parent's place at once is simpler, but each copied row has a new sequence, so a reader that was one change behind would get half a shard again. That now happens only to one who needs a scan anyway. |
| Paging cursors | They carry word statistics by shard. A child scores with its parent's. |
| A fan-out under way | The old home finishes it before it drops the parent's row. A spreader starts again when the number of shards changes. |

## Hiding what was handed over

Dropping millions of records takes minutes, and the switch an instant. So a query names the parent's last
hash, and the replica masks its live documents with a bit set that it computes once for each segment. I
meant to stop masking after the drop. But a replica that was away then catches up by a scan, which cannot
show rows that are gone. The mask therefore stays, and a right answer never depends on the drop. It costs
nothing for a segment without such documents.

## When to split

One shard a node, split one at a time, gives shards of two sizes, and the planner balances by count. So
shards are halved in waves, when each holds more than 1.5 nodes' shares: at 5, 10, 19, 37 and 73 nodes.
Replacing one of three nodes by way of a fourth then splits nothing, which matters because nothing merges.

A group is founded only by all its founders. For the first shards an operator is present, but a split
must not hang on a machine that died in that second. So a child that is not yet founded is placed again
under a new group name, and does nothing until the layout says that it is founded.

## How it was checked

The simulator's `split` scenario ran 5,900 times on 3 to 9 nodes, over five builds, and the last 1,200 runs
on the final one. `grow` took 3 nodes to 100, with 96 shards, in four runs of four; the first took 16
simulated seconds. `GrowthTest` takes three real processes to five, and counts every item in every search.

| Found by | Bug |
|---|---|
| One seed in 700 | A node that gains a replica gives each shard a smaller share of its heap. A shard with more unwritten changes than its new share refused live writes until a write-back came, and only a write could start one. |
| One seed in 500 | An answer to link work arrived between a replica's closing and its leader's next tick, read the closed store, and stopped the node. |
| Six seeds in 300 | None in the product. The checker judged a view by the newest map of a running node, and after a power cut every node can hold an older map than its index. It now remembers the newest map that there ever was. |
| The log of a benchmark | The planner moved a whole shard to a new node, then put a child there, and moved the shard again. A shard that is moving cannot be split, either. Rebalancing now waits while splits run. |

Neither of the first two is in the code that splits; splits only made them likely. No seed found a fault in
the protocol, which made me doubt the scenario. So I planted six bugs, and ran 40 seeds against each:

| Planted | Seeds that noticed | Then |
|---|---|---|
| A sealed shard takes writes | 27 | |
| Changes during the scan are not followed | 14 | |
| Windows that changed during the copy are not sent again | **0** | `SplitTest` catches it. |
| A fan-out does not learn of the child | **0** | `SplitTest` catches it. |
| A sealed shard answers reads | **0** | A new fault keeps the map's news from one node, and 4 seeds notice. |
| A query uses a cut that lacks the child | **0** | It seems harmless: the child has no view at 0, so the query starts over. |

## Measured

`bench --scenario grow --nodes 6 --rate 4444 --queries 50 --warm-up 30 --seconds 10` takes three shards on
three nodes to six on six. Each row is one run on a shared machine, so read them as rough. Times are over the
whole growth.

| Items | Cores | Growth | Freshness p50, p99, max | Queries p50, p99 | Seal to switch |
|---|---|---|---|---|---|
| 200,000 | not pinned | 9 s | 66, 223, 256 ms | 9, 75 ms | 33 to 53 ms |
| 500,000 | 2 a node | 38 s | 112, 422, 600 ms | 20, 144 ms | 53 to 77 ms |
| 500,000, final build | 2 a node | 33 s | 88, 338, 512 ms | 15, 106 ms | 22 to 82 ms |

That is inside the scenario's limit of 1 s, and on two cores it misses the goal of 250 ms. A child copied
about 8,500 items a second, so halving a shard of 10 million should take about ten minutes; I ran nothing
that large. The very first run, with 300,000 items at a load average above 50, failed with a p99 of 8.5 s,
and every answer right. It was throttling writes before the growth began, and it made the needless moves above.

## Not built

- Merging. A cluster that shrinks keeps its shards.
- Giving up a split. One that has begun ends when its nodes are back or replaced.
- Balancing by size or traffic. A shard counts as one, however wide it is.

## Two splits in a row

A load of 10 million rows on one node ended with 11.9 million hits. Searches showed some items twice, and one of the two had the values of long ago.
The log had each split beginning about 35 ms after the last one served. The parent was still oversized, and its last report, from before its seal, still said that it
could be split. A child copies every row from its first hash upwards, so the second child also took the rows that the parent had handed to the first and not
yet dropped. Nothing ever updates or drops those. Importing 1.3 million rows into one node of 1 GB shows it too, with 466 extra hits.

The simulator's and the unit tests' shards are too small to be oversized, and a split on request takes the widest shard, which is not the one just split.

A report can always be late, so the check belongs to the parent: it answers no pull of a new child while it has leftovers, and the child asks again.
This does not repair a shard that already holds such rows.
Release 0.2.0 has the same code. With the check, imports of 1.3 and 2.2 million rows began three such early splits between them, and the count stayed exact.
