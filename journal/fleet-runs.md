# The fleet, run by run

## The problem

At `e48828a`, 96 machines could not hold 80,000 changes and 2,000 searches a second, and a flood of bulk rows never finished. Totals had told us little.
So each run now kept every machine's CPU by thread, its messages by method and its limit of searches. Most findings below came from one odd machine in that table.

Each row is one run, and each build holds several changes. The other journal entries give what those gain one by one, on one machine.

## 24 machines, 12.5 million items, 20,000 changes a second

| Commit | Searches/s | Freshness p99 | Search p99 | Query threads, cores | What it showed |
|---|---|---|---|---|---|
| `d1a6afe` | none | 232 ms | | | 555 µs a change. An idle machine's own agents are 72 µs of it |
| `d1a6afe` | 2,000 | 526 ms | 190 ms | 8.6 | Two machines were building [a stand-in copy](copies-from-files.md) all the while |
| `d1a6afe` | 3,500 | 1.5 s | 1.5 s | 13.4 | 3,188 a second answered |
| `d1a6afe` | 2,000 and a flood | 1.2 s | 258 ms | 7.8 | 2,607 failed |
| `d1a6afe` | 25,000 | 10.8 s | | | Acknowledgements took 9 s, in the load's own pool of connections |
| `9b1a317` | none | 196 ms | | | 429 µs a change |
| `9b1a317` | 2,000 and a flood | 389 ms | 182 ms | 5.0 | None failed. [Batched calls](batched-calls.md), [tiers](sections-and-tiers.md), [bulk turns](bulk-turns.md) |
| `9b1a317` | 5,000 | 326 ms | 155 ms | 8.6 | None failed |

Three runs at `a19cb97` are left out. We began them while the first load was still going, and their final checks rightly found items missing. Two at `05d2563` (2.5 and 9.2 s)
spent their first seconds behind a backlog from the warm-up, which we put down to the cold load's own handshakes.

## Wrong guesses

- **"A quarter of ranking is page faults."** The profile put 20 to 30% of the query threads in the first read of a record, at 50 µs or more. But on those machines a first touch of a cached page took 1 to 6 µs,
  mapped or not. A fifth of the records' pages were not cached at all, since the machines evict idle pages. The prefetch made each wait for the disk count as a minor fault. It was no CPU.
- **"Query threads should yield to the loop."** Under the batch scheduling policy search p99 went from 74 to 142 ms, in one pair of runs. Raising the loop's priority [did pay](cold-start.md).
- **"A restarted fleet is slow because it is cold."** Partly it was [copying three shards](restart-without-copies.md).

## Admission, three more times

| What we saw | Cause | Change |
|---|---|---|
| Idle nodes refused common searches for minutes | Rare ones held every turn, and their answers do not raise the limit | Common searches always have one turn |
| At 5,000 a second on 48, p99 was 605 ms and 813 failed | One machine's bad quarter of a second took limits to 2 or 3, where a gateway needs 7 | Only a queue of a whole second cuts below the resting limit |
| After a first load on 96, 5,180 searches found a node's queue full | With no answer there was no report of a queue, and each gateway freed 8 turns every half second | On a fleet, a turn is kept while nothing is answered |

The second change was never shown to help. The next run at 5,000 on 48 (`fdc47c1`, a minute after a first load) was worse: 15% refused, p99 1.6 s. That rate is about those machines' capacity.
Offered 50,000, they answered 5,051 a second at `3f6a8e7` and 3,925 at `fdc47c1`, with freshness p99 at 726 and 903 ms. We do not know whether the fall came from admission, the younger processes or the hosts.

## From the moment of ready

| After | Machines | Commit | Worst freshness | |
|---|---|---|---|---|
| A restart | 24 | `05d2563` | 6.2 s | With three copies under way |
| A restart | 48 | `9cbaa56` | 9.1 s | 17 s of rehearsal |
| A restart | 48 | `3975f53` | 2.2 s | 60 s, with searches of the real cluster |
| A restart | 96 | `d1bf6f5` | 1.08 s | |
| A first load | 96 | `0e563a3` | 9.9 s | The nodes had rehearsed in an empty cluster |
| A first load | 48 | `fdc47c1` | 7.5 s | With the third change to admission |
| A first load | 48 | `e783dd1` | 0.94 s | With made-up searches during the load, and none failed. But it began four minutes after the load's end, and the others within a minute |
| A first load | 3 of one core | `3f6a8e7`; `0e563a3` | 30 s; 27 s | Not run again with those searches. Probes are searches too, and may have been refused |

**The made-up searches are dear.** That first load took 41,000 items a second, and the one before it on the same machines 75,000 (0.2.0: 66,000). Probably bulk rows yield to them as to real searches.
We kept them, since the 5 s is a promise and the rate of a first load is not. Next they should stop after a few thousand, and not count as searches that wait.
On 96 machines without them the first load took 140,000 items a second.

## 48 machines at 3f6a8e7

Beside 40,000 changes, 2,000 searches and a flood of 5 million rows, freshness p99 was 276 ms and search p99 137 ms. None failed, and the import took 105 s. But in the 45 s before, right after the first load, 26,806 searches failed.
With a leader frozen, a hub frozen, a leader killed and another restarted, the worst freshness was 0.81 s and the slowest search 433 ms, and none failed. Flat out (`3975f53`) they took 425,000 changes a second, where 0.2.0 once took 639,000 on other machines.

## Where a search's 52 ms go

On 96 machines at 2,000 a second, by `freshet_query_step_seconds`: 20 ms waiting for the batch and its cut, 13 ranking, 8 fetching, and the rest between gateway and hub. A node works on a call for 1 ms.
So the median is mostly waiting that buys fewer packets. A change costs 230 µs in the nodes and 208 outside them, so 300 µs needs fewer packets and bytes, and not only faster code.

## A correction could not cross a split

The promise check found that a correction under a fence from before a split was refused for each item that had moved. The child gives a moved value a new sequence, which made it look newer than the fence.
Noting the old sequence while applying the entry was the obvious cure, but replicas that replay one entry on different builds would then differ. So the parent writes it into the rows that it sends (`41070c3`).
A live correction of a group that is owed or withdrawn still needs a fence from after the split.

## Before all this

These runs were of `ec44c69`, `ed102a0` and `261cabf`. [Hubs](hubs.md) tells of them.

## 96 machines, 50 million items

The first load took 117,000 items a second.

| Commit | Seconds | Changes/s | Searches/s offered | Bulk | Freshness p99; worst | Search p99 | Failed searches | Cores busy, of 192 |
|---|---|---|---|---|---|---|---|---|
| `ec44c69` | 60 | 80,000 | | | 226; 311 ms | | | 53 |
| `ed102a0` | 45 | 400,000 | | | 934; 1,219 ms | | | 102 |
| `ed102a0` | 60 | 80,000 | 2,000 | | 1,145; 1,350 ms | 980 ms | **2.3%** | 107 |
| `ed102a0` | 60 | 80,000 | 5,000 | | 1,313; 2,587 ms | 1,249 ms | **53%** | 114 |
| `ed102a0` | 300 | 80,000 | 2,000 | `--bulk`, 61,400 rows/s | 1,379; 2,714 ms | 1,774 ms | **12%** | 105 |
| `ec44c69`, `ed102a0` | | 80,000 | 2,000 | `--scenario bulk-flood` | **Gave up** | | | |

**Known fault:** in the flood, 640 connections offer bulk rows at once. Both times one shard refused batches for two minutes, and the load gave up. The cluster was healthy afterwards.

## 48 machines, 25 million items

All at 40,000 changes a second. The flood is of 5 million rows. Both its runs failed the scenario's own check, which holds one load process's rate against that of all eight, and so cannot pass with `--parts`.

| Commit | Seconds | Searches/s offered | Bulk | Freshness p99; worst | Search p99 | Failed searches | Cores busy, of 96 |
|---|---|---|---|---|---|---|---|
| `261cabf` | 45 | | | 187; 254 ms | | | 25 |
| `261cabf` | 45 | 2,000 | | 240; 393 ms | 107 ms | None | 52 |
| `261cabf` | 300 | 2,000 | Flood, done in 68 s | 766; 1,335 ms | 420 ms | **1.5%** | 56 |
| `261cabf` | 300 | 2,000 | Flood, done in 52 s | 495; 1,083 ms | 224 ms | **79** of 600,000 | 55 |
| `261cabf` | 45 | 25,000 | | 1.4 s | | 2,432 a second were answered | |
| 0.2.0 | 45 | | | 255; 346 ms | | | 43 |
| 0.2.0 | 45 | 300 | | 352; 406 ms | 113 ms | None | 57 |
| 0.2.0 | | 2,000 | Flood | **Gave up** | | | |

The first load took 60,600 items a second, and 70,700 with 0.2.0.

### Faults and restarts

Commit `ed102a0`, at 40,000 changes and 2,000 searches a second. The load uses every machine as a gateway, with no health checks, so it also waits for the struck one.

| Event | Worst freshness | Slowest search | |
|---|---|---|---|
| A shard's leader is frozen for 15 s | **10.2 s**, once; otherwise 0.8 s | 10.2 s | The same run had 2.9 s before any fault. The slowest acknowledgement also took 10 s, as when a batch is sent to the frozen gateway |
| A shard's leader is killed | 1.0 s | 5 s | 4.4% of the searches failed in this run of two minutes, with both faults |
| All nodes are restarted, and get the full load as soon as they are ready | **12.4 s**; about 1 s after 15 s | 11 s | 14% of the searches failed in 150 s, which also held a freeze and a kill. The load's own processes were cold too |

The last row **breaks the promised 5 s**. After a restart of every node of a large cluster, raise the traffic over two minutes.
