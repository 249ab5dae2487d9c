# Runs of a wide fleet

## What does a search cost before it has anything to rank?

The [fixed tree](search-tree.md) was only simulated. Its target is 130 µs of machines' CPU for each shard, with the kernel and the network. One large machine cannot say that:
its loopback is far cheaper than a network, and its processes share caches and cores. So this needs real machines, and enough of them for relays, which begin at 25 shards.
The first run has 32 shards on 96 machines, to see where the time goes.

One run of `b4f1c275`, with 1.5 million items, 20,000 changes a second, and 5,000 searches that all fetched. The hosts took a tenth of the CPU. Every check of the answers passed, and no search failed after the warm-up.

| Beside the changes | Freshness p99 | Search p99 | Cores busy of 192; of those, in the nodes | Messages a second |
|---|---|---|---|---|
| Nothing | 164 ms | | 23.6; 12.3 | 20,500 |
| 5,000 searches, a minute after the load | 192 ms | 99 ms | 65.2; 45.1 | 91,500 |
| The same, three minutes later | 298 ms | 135 ms | 65.7; 44.2 | 88,500 |

The latencies are those of one of the two load machines. So **a search cost 263 µs for each shard, where the target is 130,** and a change 1,180 µs, where it is 600.

| Of the 263 µs | About | |
|---|---|---|
| Query threads | 113 | A third is vectors, at 400 µs for a search of 47,000 items. Words are as much. The profile is flat, and looks like misses of the processor's caches |
| The network, outside the nodes | 63 | |
| The loop | 31 | With the line above, some 200 µs a message |
| The compiler | 30 | Five minutes after the start |
| HTTP | 20 | This does not grow with the shards |

**No relay was used, and so no bar.** Both went by the node with the most shards, and one node was copying a second shard, probably to stand in for a slow machine. That also halved the batches. They now go by the median node.
At 128 shards, arithmetic gives about 150 µs once the compiler is done. That has not been run.

Fetches are nearly half of a batch's messages. They could ride on the next batch's calls, which would save some 20 µs and add a tick to every search. That is not built.

A change's messages were, for each round of a shard: 5.8 for Raft, 5.3 for the cut, 4.4 for publications, 4 for writes and 1.4 for the control group. An idle machine's own agents take about 6% of a core, which at this rate is 290 µs of the 600.
So fewer messages in a round cannot reach the target alone. It also takes fewer rounds.

## Does a fleet come back under load?

The [mend for the collapse](no-collapse.md) has only been simulated. On one machine, 24 starting nodes share their cores and their page cache, so they cannot show how long a fleet needs.
This takes 24 small machines with few items: one is frozen, then a zone, and then all are killed while the traffic waits.

One run of `65fd0bef`, with 2 million items, 20,000 changes, 11,000 bulk rows and 3,000 searches a second. Every check of the answers passed.

| Fault | Worst freshness | Slowest search |
|---|---|---|
| One machine frozen for 12 s; then another | **1.2 s**; 0.33 s | Under 0.3 s |
| A zone frozen for 20 s | 1.2 s | 0.48 s, and 0.79 s as it woke |
| A zone cut off for 20 s | 1.4 s | 0.87 s, and 0.67 s as it came back |

Of 510,000 searches, 198 were refused, some of them as the cut-off zone came back.

After all 24 were killed and started again under that load, freshness was within 5 s again after 35 s, and every search took under 500 ms after 48 s. Meanwhile 119,000 searches were refused or failed, which is 40 seconds' worth. The fleet did not collapse.

## What do relays and fewer rounds save?

The relays have never run on real machines, and a shard's rounds have been cut by more than half only in the simulator. The targets for both are stated for at least 64 shards, so this takes 192 machines.

One run of `eebf2f19`, with 3 million items and 40,000 changes a second. Every check of the answers passed, and no search failed after the warm-up. The latencies are the worse of two load machines.

| Beside the changes | Freshness p99 | Search p99 | Cores busy of 384; of those, in the nodes | Messages a second |
|---|---|---|---|---|
| Nothing, and no probes | | | 38.4; 16.7 | 16,900 |
| Nothing | 293 ms | | 40.3; 18.5 | 24,200 |
| 5,000 searches that all fetch, in their second minute | 462 ms | 499 ms | 103.4; 68.5 | 89,100 |
| The same, two minutes later | 327 ms | 155 ms | 96.4; 61.2 | 87,600 |

So **a search cost 175 µs for each shard, where the target is 130,** and a change 1,010 µs, where it is 600. Over half of a change's cost is outside the nodes.
Halving the rounds saved only a seventh, where we had estimated a third, and the freshness p99 rose from 164 to 293 ms. The two fleets differed in size and in their hosts, so **it is not clear that this trade pays.**
The load took 111,000 items a second from two processes, which were probably its limit.
