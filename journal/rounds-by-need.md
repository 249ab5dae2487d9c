# Rounds by need

## The problem

On 96 machines a change cost [1,180 µs](wide-runs.md), where the must is 600. At 625 changes a second, a shard's three machines may spend 375 ms of CPU in each second, and spent 737.

| Of those 737 ms | About | For a change |
|---|---|---|
| The machines' own agents | 180 | 290 µs |
| Three idle nodes | 105 | 170 µs |
| The changes' own work, by the cost flat out | 30 | 45 µs |
| The rest: some 30 rounds of 14 ms | 420 | 675 µs |

A round's messages are only 4 of its 14 ms. The rest is three fsyncs, three views, and threads that wake with cold caches. Its profile is flat.
With no message at all, a change would still cost 970 µs. So the number of rounds had to fall, and **the must allows about four a second.** Takedowns and deletes alone make two.

## The rule

From 16 shards and 16 nodes on, a write hub lets a tick pass while fewer than 64 changes wait for a shard and the last came within 20 ms. It sends at every third tick in any case.
So a busy shard, a quiet one, a takedown and a small cluster keep their pace. Bulk rows still wait 40 ms at most, so an import brings the rounds back.

## What each change gained

`SteadyFleet` in the simulator: 48 nodes, 16 shards, 10,000 changes a second in 200 batches, and one takedown in 300 changes. Counts are for one shard and second, from one seed. Work takes no time there.

| | Rounds | Messages | Of those, Raft's | Worst freshness |
|---|---|---|---|---|
| Before | 26.8 | 480 | 136 | 88 ms |
| The long tick, and a hub for 16 shards in place of 8. The latter is 24 of the messages | 10.6 | 235 | 75 | 141 ms |
| Stamps and proofs ride with entries | 10.6 | 222 | 63 | 136 ms |
| A long tick of 240 ms (`2aeadfc2`, not kept) | 6.1 | 168 | 53 | 260 ms |
| 384 nodes and 80,000 changes a second, before | 26.7 | 473 | 136 | 93 ms |
| The same, now | 11.1 | 220 | 63 | 142 ms |

A disk's stamp took five fsyncs a second of its own, and now joins a batch that is written anyway. A leader shows it only with its appends.
A [proof of the cut](source-state.md) took a read barrier, and now takes a committed entry, which proves as much. A node that leads nothing wakes 10 times a second for staging, not 20.

Real processes were timed with one shard on three nodes, patched to use a hub as a fleet would, at 625 changes a second. The three builds ran side by side on a busy machine, once, for 100 s after 150 s of warm-up.
The CPU includes the compiler and all 200 requests a second, which a fleet spreads, so only the differences count.

| | Nodes' CPU a change | Fsyncs a second | Acknowledgement, median | Freshness, median: worst source; takedowns |
|---|---|---|---|---|
| Tick of 40 ms | 1,044 µs | 100 | 31 ms | 53; 23 ms |
| The long tick | 835 µs | 48 | 66 ms | 97; 22 ms |
| And the riders | 833 µs | 36 | 66 ms | 97; 23 ms |

So a round costs the nodes 8 ms. I had expected the riders to save 30 µs, and the nodes' CPU does not show it.

**The price is about 50 ms of an ordinary change's freshness, and by arithmetic a change still costs 750 to 800 µs.** A tick of 240 ms would save another 100, miss the must too, and give up the goal of 250 ms.

A sender with few requests in flight loses more. With 12 batches of 5 ms each, the source stalled in every tick: 16.8 rounds, and 191 ms. With 24 it did not.

Three real nodes with 4,444 changes and 3,000 bulk rows a second are as they were. In one pair of runs side by side, a change cost 268 µs before and 266 after, and the worst source's median was 61 and 60 ms.
Its p99 was 165 and 125 ms, on a machine too busy to tell those apart.

## Not built

| Option | By arithmetic, at 10.6 rounds a second |
|---|---|
| Publications on Raft's envelopes | 13 µs. The next envelope leaves a tick later, so each change would wait twice |
| Releases gathered at the hub | 10 µs, for a further hop and a further way to fail |
| No heartbeats between long ticks | 3 µs, and a shorter pause would start an election |
| A takedown's round in place of the next regular one | 25 µs. A hub's shards would no longer share their packets, and every batch would wait a whole tick |

## The idle node

It took 2.5% of a core here, without the compiler and merges: the loop 1.6 in 63 wake-ups a second, workers 0.4 for the stamps, and the collector's refinement 0.1. No timer stood out.
The largest, Raft's, was an eighth of the loop. The ten control messages a second are mostly four heartbeats and their replies, which slow down in a large fleet.

## A frozen leader

It cost 1.2 s of freshness on 24 machines, and we blamed the election. But that ends after half a second, and the hub soon finds the successor.
The sources have a backlog by then, whose large batches go straight to the leaders. Their gateways had only ever spoken to hubs, so they sent them to the frozen one, and took another 300 to 400 ms to doubt it.

Now a node that has not heard from a shard for 300 ms asks another replica who leads, once its call is 50 to 150 ms old. Six seeds each, with 24 simulated nodes at 20,000 changes a second:

| Worst freshness | Before | Now |
|---|---|---|
| A leader freezes | 0.92 to 1.14 s | 0.68 to 0.76 s |
| The hub freezes | 0.54 to 0.60 s | The same |

The election's timeout is unchanged, and the goal of 0.5 s would need a shorter one. Pauses of 250, 300 and 350 ms deposed none of 16 simulated leaders, before or after.
Pauses of 400 ms deposed one before and three now, since the last append is older under the long tick.
