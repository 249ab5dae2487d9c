# Runs on real machines for 0.7.0

Each run's question was written before it began. A machine has two cores and 8 GiB, and its network is tunnelled through those cores. All runs have TLS and three copies.
[The run at full size](where-the-time-goes.md) and [the trial of ticks](freshness-on-a-fleet.md) have entries of their own.

## A first load of one full shard

**The question.** On loopback, handling a loaded item as one thing took the loop from 26 to 15 µs an item. What is left on real machines, where TLS, the tunnels and a short page cache cost more?
Three machines load 7.1 million items into one shard, and each is profiled.

**The result,** with build `bc181f6a`, on hosts that were a quarter slower than usual: 9,619 items a second, and 10,500 once warm. That is no better than 0.6.0's figure on other hosts, and far from the must of 16,000.
Of the six cores, workers took 1.7, the loops 0.8, drains and merges 0.7 and HTTP 0.4. The leader sent 5 KB for each item. So most of the work is done three times, and only building once can reach the must.

The same nodes were then restarted on build `020f5ef9` with an ahead-of-time cache, and offered 800 changes, 2,000 bulk rows and 2,500 searches a second for 210 s. One was killed after 135 s.
It opened its port after 3.4 s and its index after 14.5 s, and took requests after 24 s. All checks passed, but **the machines were full throughout, and refused a fifth of the searches.**
The optimising compiler took 0.3 of a core on each for three minutes. A search cost 650 µs in the query threads, and as much again in HTTP and the loop. The run took 4 core-hours.

## Searches in two rounds, on 75 machines

**The question.** In the simulator, the new rounds of a search take its median from 85 to 40 ms. Do they on real machines, where a packet is dear, and which of their settings matter there?
The fleet has 20 million items, and switches one setting every 30 s.

**The result.** The build was `e6f297ec` without an ahead-of-time cache. Every check passed, and the run took 36 core-hours. One of the three load machines lost a quarter of its time to its host and took five times as long for a search, so these figures are the other two's.
Each window is 24 s of 15,600 changes, 35,000 bulk rows and 5,000 searches a second.

| Setting | A search: median; p99, ms | Freshness: median; p99 | Cores busy | Thousand messages a second |
|---|---|---|---|---|
| As built, in the first window after the load. 2,249 searches were refused | 88; 1,624 | 208; 734 | 93 | 73 |
| **As built, warm, in four windows** | **43; 119.** 50; 130. 58; 161. 43; 108 | 112; 240. 134; 246. 151; 332. 120; 236 | 57 to 62 | 66 to 70 |
| Slots of 2.5 ms; of 6 ms | 39; 124. 52; 127 | 123; 253. 132; 254 | 62; 56 | 79; 59 |
| No early hedges | 43; 126 | 124; 259 | 57 | 66 |
| Relays, with gateways that fetch for themselves, as at 128 shards | 79; 195. 72; 193 | 234; 605. 186; 453 | 79 | 133 |

A search's median fell from about 75 to about 45 ms, as the simulator had said. The other settings that were tried lay within the spread of the four equal windows.
Two things are left. The way that 128 shards would take doubles the messages, and loses all of the gain. And in the first 75 s the compiler took 21 of the 150 cores.

## The first minute, on 75 machines

**The question.** Does the ahead-of-time cache, with the compiler behind searches, end the refusals after a load and after a restart of all? And do the later changes to the way for 128 shards save its messages?
