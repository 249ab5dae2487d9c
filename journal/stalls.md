# Stalls: where the slowest changes waited

## The problem

In 0.1.0, three nodes of two cores took 110,000 to 140,000 changes a second flat out, but only 67,000 to 100,000
with p99 freshness within 1 s. Stalls of 1 to 3 s came with more than a core idle. During a bulk load p99 was
243 to 296 ms, against a goal of 250.

The first guess was one long pause. A flight recording showed none over 150 ms. The second was that upkeep
takes the cores in bursts, and that a lower priority would cure it. That was half right.

## How they were found

Averages hid everything, so two throwaway instruments were built:

- A timer around each stage that a change passes (the loop's lag, append, fsync, commit, the index's apply,
  the release), printing the median, p99 and maximum every 20 s.
- CPU by thread for each second and each node, set beside the worst freshness of that second.

All runs below: an 8-core virtual machine, 3 nodes of 2 cores, 500,000 items, one run each.

## Seven causes

| What the instruments showed | Cause | Change |
|---|---|---|
| The checkpoint thread at 49% of a core, in one method | A slow index checkpoint read each value through an ever longer undo log, which made it slower still | The checkpoint is linear ([the record log](record-log.md#upkeep-that-held-up-applying)) |
| The loop held for 45 to 100 ms, every 2.5 s | A write-back copied all its rows in one task. The estimate had been 20 ms | A page at a time, with a row that changes first copied early (`fb675a2`) |
| 120 to 160 ms on the log's thread, at each checkpoint | Old segments were deleted between two fsyncs | A thread of their own (`fb675a2`) |
| The longest commit in every 20 s was about 100 ms, even on a quiet cluster | MicroRaft sends nothing after a reply that only confirms a read, so an entry proposed during a read waited for the next heartbeat | The transport sends it (`e3ed88d`) |
| Full collections of 150 to 230 ms | The young generation grew to 60% of the heap, and the index's large arrays then found no room | It is capped at 25% (`c98d3bc`) |
| Both cores of all three nodes busy for 2 to 3 s, half of it in write-backs and flushes | The log's length made every shard on every node checkpoint at once | Shards take turns, and the log is twice as long on a 3 GiB heap (`c98d3bc`) |
| Drains, merges and compactions beside live work | They had the same priority | Niceness 12 (`d28ec91`) |

| During a bulk load | p99 freshness, ms | Bulk rows a second |
|---|---|---|
| 0.1.0, three runs of 5 minutes | 243, 244, 296 | 103,000 to 143,000 |
| With niceness and the [row cache](staging-row-store.md#each-row-once) | 239, 271, 288 | 167,000 to 192,000 |
| With paged write-backs and the sweeper | 192, 202 | 144,000, 204,000 |
| With the fix to reads | 189 | 193,000 |

At 125,000 changes a second, taking turns cut p99 from 988 to 755 ms, and the acknowledgement's from 576 to 341.
Its price is a longer replay after a crash: up to 256 MiB of log, where it was 128.

## What failed

- **Write-backs at a low priority nearly killed a node.** On one core, during a first load, they got no time at all.
  The log grew to 500 MB with 1 MB in the stores, the heap filled, and 20 full collections in 25 s cost the node
  its leaderships. Freshness was up to 111 s, and stayed over 20 s for five minutes, though [a fault in searches](fleet.md) of that build may
  have added to it. Short runs on two cores had shown
  only the gain. Work that frees memory must not give way (`a7d4559`). The index moves a starved drain or merge to a
  thread of normal priority.
- **Three priorities** (`82e39af`, taken back out): the loop, HTTP and the log's fsync above indexing and searching.
  Switched on and off every 17 s within one run at 140,000 a second, it cut the median of each second's worst
  freshness from 261 to 170 ms. Then three nodes of one core failed 1,814 of 2,400 queries in the two minutes after a load.
  [The table below](#priorities-on-a-starved-core) shows why.
- **A lower priority for the compiler:** 271 against 288 ms, on different machines. Within noise, and left out.
- **A pause target of 12 ms:** 192 against 202 ms, with 29% fewer bulk rows. Left out.
- **The JVM's default inlining:** 3% less CPU at 120,000 a second, one node against its neighbours. It makes the
  first minute slower, which is the weakest, and was left out.
- **Regions of 16 MB:** no difference.

## Priorities on a starved core

The failure was reproduced with nodes of one core, a busy loop taking about two fifths of each, 220,000 items, and 4,444
changes and 20 queries a second from the moment that the load ended. Two runs each, on different machines.

| Niceness of indexing and searching | Of searches past 32 open calls | Of the compiler | Worst freshness, s | Queries failed, of 1,001 |
|---|---|---|---|---|
| 4 | 16 (`8816ea2`) | 0 | 64, 67 | 783, 755 |
| 4 | 4 | 0 | 11, 15 | 93, 67 |
| 4 | 4 | 4 | 18, 43 | 187, 453 |
| 4 | 8, on threads of their own | 4 | 6.0, 6.5 | 26, 58 |
| **0** | **0** | **0** | **3.2, 19** | **0, 37** |

The 43 and the 19 are from one slow machine. Five more runs of the last row gave 2.1, 2.9, 3.5, 4.2 and, on that machine, 11.5 s.
They did no better with the searches past 32 calls at niceness 4: 2.5, 2.3, 2.9, 4.6 and 22 s.
 Searches of the lowest priority got no time at all, so the count of open
calls never fell below 32 again. Both changes had been measured, and had won, where some CPU was left over.
Both were taken out: only upkeep that nobody waits for has a low priority. Chance in the checkpoints' turns, so that
nodes differ, came with `82e39af` and was kept; its gain was not measured apart.

## What is left

The rate that holds for five minutes varied more between runs than between commits. `5bc4056` held 104,500, 152,700 and 134,000 changes a
second on three machines, and `639ec47` an hour later 107,200, 103,700 and 116,400 on the same three. The second of those kept only 3.6 cores
busy: the search for the rate steps down after one bad trial, and does not come back up. OpenSearch's rate on one machine moved as much: its bulk rows
went from 6,200 to 17,200 a second within an hour.

On one core, a first load driven flat out left one replica so far behind that it had to copy two shards' stores. Writes sent in the first 5 s after
the load then took up to 7.8 s to be acknowledged. Pacing a load by its slowest replica might prevent that; it was not tried.


Bursts remain, of up to a second at 85% of the cores. In them the kernel's share doubles. The likely cause is
the first touch of fresh pages, which is slow in these virtual machines; that was not confirmed.

A takedown during a bulk load takes about 80 ms at the median: 35 to be acknowledged, lookup included, about 30 to
reach the cut, and the rest for the probe's two searches. No single stage is long. Each of some twenty hand-overs between threads
waits a few milliseconds for a core. A p99 of 100 ms would need a much slower bulk load, and the pacer was not set for that.
