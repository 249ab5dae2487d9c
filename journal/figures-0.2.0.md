# The figures of release 0.2.0

These were its pages on performance and sizing. They are the other side of each comparison in [today's](../docs/reference/performance.md), and hold
the runs that have not been repeated. "Now" below means 0.2.0.

## Performance

Unless a line says otherwise, a figure is from `freshet bench` at commit `639ec47`, on a virtual machine with 8 AMD
EPYC cores and 32 GiB: three nodes pinned to two cores each, 3 GiB of heap a node, 500,000 items, three staging
and three search copies, real fsync, loopback. The product has since changed only in how connectors keep dead letters (`91f3164`).
Each run had a fresh seed and passed its checks of the answers, and no run is left out.

Machines differed by up to a factor of two, and one machine drifted by a third or more within an hour, so read the ranges.
[Benchmarks](../docs/internals/benchmark.md) explains the workload and the timing. [Sizing](../docs/sizing.md) has the figures from many machines, and
[the promise check](promise-check.md) those under faults.

### Targets

| | Must | Goal | Measured | |
|---|---|---|---|---|
| Worst source's freshness p99, during a bulk load | 1 s | 250 ms | 152, 162, 163 ms | Goal met |
| The same for takedowns | 1 s | 100 ms | 152, 161, 163 ms | **Goal missed** |
| Changes a second, against OpenSearch | 5× | 10× | 7.3, 7.5, 10.5, 10.9, 12.2, 12.6× | Must met; **goal missed in two runs of six** |
| Text-only changes | 2× | 4× | 3.1, 3.9, 3.9× | **Goal missed** |
| Bulk rows beside live traffic | 10× | 25× | 12.1, 20.5, 27.0× | Must met; **goal missed in two runs of three** |
| Queries a second | 1.5× | 3× | 2.5, 3.2, 3.9× | Must met; **goal missed in one run of three** |
| Ten million rows at once, with live p99 within 1 s | 10 min | 2 min | 49, 69, 85 s | Goal met |
| A node on 1 core and 4 GiB for 30 minutes | Holds, flat | | Holds, and flat | Met, but **8.8 s in its first five seconds** |
| An idle node | | 300 MB, 3% of a core | 211 to 216 MB; 2.5 to 3.1% after four minutes, 6% in the first | Memory met; CPU at the limit |

### Freshness during a bulk load

`bench --bulk --warm-up 45 --seconds 300`: 4,444 changes and 100 queries a second, with vectors indexed and moderation
looked up. The bulk load rewrites the quality scores of the same 500,000 items over and over. Times are in ms.

| Run | Worst source: median | p99 | Maximum | Acknowledgement p99 | Query p99 | Bulk rows a second |
|---|---|---|---|---|---|---|
| 1 | 79 | 162 | 256 | 80 | 55 | 222,700 |
| 2 | 77 | 163 | 372 | 80 | 53 | 256,500 |
| 3 | 76 | 152 | 326 | 72 | 50 | 270,800 |
| No bulk load, 2 minutes | 42 | 78 | 127 | 30 | 16 | |

Without a bulk load a takedown's p99 is 49 ms. With one, the cores are three quarters busy, and it waits a little at
[every stage](stalls.md#what-is-left).

### Against OpenSearch 3.5.0

`bench compare --measure M`, five minutes a figure, one machine for each row. Freshet's rates count only while p99 freshness is
within 1 s. OpenSearch's are whatever it takes, however stale. With segment replication it ran before and after Freshet, and
each ratio uses its best figure.

| Measure | Freshet | OpenSearch, document replication | Segment replication, before; after | Times the best |
|---|---|---|---|---|
| Changes a second | 107,200 | 4,730 | 14,300; 12,500 | 7.5 |
| | 103,700 | 6,010 | 14,300; 13,600 | 7.3 |
| | 116,400 | 4,900 | 10,500; 11,100 | 10.5 |
| The same at `91f3164`, on three other machines | 159,900 | | after: 13,100 | 12.2 |
| | 116,600 | | after: 10,700 | 10.9 |
| | 150,300 | | after: 12,000 | 12.6 |
| Text-only changes a second | 50,400 | 5,650 | 16,300; 12,200 | 3.1 |
| | 49,900 | 5,710 | 12,800; 11,300 | 3.9 |
| | 36,800 | 4,410 | 7,900; 9,410 | 3.9 |
| Bulk rows a second | 243,200 | 2,830 | 9,000; 8,740 | 27.0 |
| | 151,000 | 2,590 | 7,360; 6,040 | 20.5 |
| | 208,100 | 3,260 | 6,200; 17,200 | 12.1 |
| Queries a second | 5,540 | 1,120 | 920; 1,410 | 3.9 |
| | 4,070 | 1,280 | 1,110; 990 | 3.2 |
| | 4,430 | 980 | 1,150; 1,810 | 2.5 |

- OpenSearch was slower in these runs than it can be. Against the 16,400 changes a second that it has
  reached on such machines, Freshet's rates are 6.3 to 9.8 times.
- During a bulk load OpenSearch's p99 freshness was 19 to 28 s with segment replication, and 66 to 87 s without. Its searches
  also went backwards over 13,000 times a run. Those runs were made beside `311133f`.
- OpenSearch is often faster at the first load, with refreshes off: 9,000 to 24,600 items a second with segment
  replication, against 8,800 to 14,200.
- **Short runs favour Freshet,** so quote only these.

**Why ten times is not sure.** It allows about 37 µs of CPU a change with every core busy. Flat out a change costs 29 to 45 µs,
and the limit on p99 holds only up to about 85% of the cores, since upkeep comes in bursts. [No stage is large](#what-a-change-costs)
any more. Each of the three copies also inverts the text, where segment replication does it once;
[the journal](search-copies.md) prices the alternative, and tells [what else was tried](stalls.md).

### Against earlier versions

`bench compare --side freshet --items 200000 --seconds 20`, with `--nodes-from` for the tag `baseline` (`68c0cd7`), which
kept each record as one Lucene document. Three machines, in the same order in each cell.

| | `baseline` | Now |
|---|---|---|
| Changes a second | 1,290; 1,150; 2,380 | 138,700; 102,300; 239,100 |
| Text-only changes a second | 780; 1,070; 1,840 | 78,700; 44,500; 100,900 |
| Bulk rows a second | 2,390; 1,320; 2,060, none within the limit on freshness | 265,500; 150,400; 281,700 |
| Queries a second | 1,100; 1,050; 1,860 | 6,740; 3,980; 4,930 |
| Freshness p99 during a bulk load, ms | 8,440; 14,500; 2,280 | 143; 165; 157 |

Flat out, release 0.1.0 took 124,500, 104,300 and 126,000 changes a second, and this one 153,500, 181,100 and 174,600.
Those runs alternated on a quiet 32-core machine:
`bench --items 300000 --rate max --queries 0 --no-vectors --no-lookups --probes 0 --warm-up 30 --seconds 45`.

### Freshness against load

![Freshness against load](freshness-against-load.svg)

`bench --rate 4444,20000,…`, 45 s for each rate, one run and one machine for each colour. With changes alone, 140,000 a
second was too much for that machine: it took 135,000, with a p99 of 2.2 s.

### What a change costs

CPU of all three nodes at 100,000 changes a second, from 60 s of a sampling profiler.

| Stage | µs a change |
|---|---|
| HTTP and JSON | 3.1 |
| Raft and its log | 1.3 |
| Staging: applying, three copies | 2.8 |
| Staging: writing back to RocksDB | 4.6 |
| Assembly, publishing and the cut | 1.4 |
| Traffic between nodes | 1.8 |
| Index: applying, three copies | 7.9 |
| Index: drains, merges, checkpoints and files | 3.8 |
| The probes' searches | 1.1 |
| Compiler and garbage collector | 2.1 |
| Other threads, and time that the profiler did not see | 10.1 |
| **In all, by the processes' own counters** | **40** |

Batches are small at low rates, so a change costs about 100 µs at 20,000 a second, and 400 or more at 4,444. TLS between nodes and to
clients is lost in the noise: 107 and 99 µs a change with it, and 98 and 102 without (alternating runs at
20,000 a second, 100,000 items, `11a2d78`).

### Scenarios

Each is at full size, beside 4,444 changes and 100 queries a second.

| `--scenario` | Freshness p99, ms | Other results | With `--no-defence` |
|---|---|---|---|
| `lagging-replica` (on a 32-core machine) | 112 | At most 99 lookups a second on the primary, of 100 allowed; 3.3 item-seconds hidden | 43,408 stale values served (a fifth of the size, 100,000 items, `11a2d78`) |
| `hot-items` | 75, 78, 90 | Exact sums; 1.00 attempts a write, and 1.83 to 1.86 with `expect` | All 300 counts overwritten by the bulk file (100,000 items, `11a2d78`) |
| `bulk-flood` | 270, 290, 379 | Maximum 0.6 to 0.8 s. The rows pass 20 times over the items | p99 4.5 s, maximum 5.8 s |
| `ban` | 131, 225 | 150,000 items in 1.1 and 2.4 s at the slowest | |
| `reindex` | 193, 247 | 17,000 and 15,000 items a second, against first loads of 11,100 and 8,800 | |

### Thirty minutes on one core

Three machines of 1 core and 4 GiB, a real network, TLS, vectors and lookups, 4,444 changes and 20 queries a second from the
moment that the first load ended. Every answer was right, and the rate was kept on three fifths of each core. Over the run p99
was 1.0 s, and 2 of 36,000 queries failed.

| The three nodes | After 4 minutes | After 16 | At the end |
|---|---|---|---|
| Worst freshness in that minute | 0.7 s | 0.4 s | 0.4 s |
| Memory, without mapped files | 2.0 to 2.1 GB | 2.0 to 2.1 GB | 2.1 to 2.2 GB |
| Disk | 1.9 to 2.0 GB | 2.1 to 2.2 GB | 1.9 to 2.3 GB |

**Changes sent in the first five seconds took up to 8.8 s,** most of it until they were acknowledged. The load had left one replica behind, and it
was copying stores. After those seconds the worst was 3.3 s. A second run, of two minutes, began with 4.3 s.

### Single operations

One client and an otherwise idle cluster, whose three nodes share six cores. One run.

| | 50,000 items | 500,000 items |
|---|---|---|
| A write, median and p99 | 1.8, 8.4 ms | 2.7, 8.7 ms |
| A get | 0.6, 1.7 ms | 0.7, 1.3 ms |
| A write, until a read shows it | 11, 52 ms | 8, 52 ms |
| `cluster start` after a stop (5 s when empty) | 7.1 s | 9.0 s |
| A killed node, until the cluster is healthy | 7.1 s | 7.6 s |
| A wiped node, until its copies are back | 8.2 s | 34 s |
| Disk of a node after the load | 147 MB | 1,604 MB |

### Kinds of query

`bench-queries` at `91f3164`, on a 32-core machine: CPU on one thread, without HTTP, while the index changes. One run.
Vector recall@20 was 0.995.

| Kind | Mean, ms | p99, ms |
|---|---|---|
| By id | 0.03 | 0.07 |
| Viewers' mix: words, a filter and a boost | 0.93 | 2.6 |
| Words, sorted by a number | 0.89 | 2.3 |
| A word and a prefix | 0.95 | 2.4 |
| Vector, filtered | 1.0 | 2.8 |
| Phrase | 1.4 | 5.9 |
| With typos | 2.3 | 4.6 |
| Facet on the category | 3.2 | 8.8 |
| Words and vector | 5.9 | 11 |
| A page of 1,000 | 6.1 | 16 |
| Sorted by a keyword with many values | 10 | 32 |
| Facet on tags | 12 | 35 |

### Sources

`bench-sources` at `91f3164`, on a 32-core machine, one run. With real servers behind all 12 groups, 20,000 items and 4,444 changes a second,
an `UPDATE` in PostgreSQL was searchable after 86 ms at p99, and a takedown through Kafka after 85 ms.

| Alone, with staging replaced by a delay | A second | Target |
|---|---|---|
| PostgreSQL snapshot | 51,500 | 20,000 |
| PostgreSQL log, 1 and 1,000 rows a transaction | 83,600 and 88,500 | 20,000 |
| Kafka, counters and catalog rows | 269,600 and 113,900 | 80,000 |
| Reading CSV, JSON Lines and Parquet (`1b79551`, on a busy machine) | 690,000, 1,610,000 and 3,400,000 | 200,000 |

## Sizing

What was measured on up to 96 machines with 50 million items, and a projection to 900 million. Figures for three nodes
are in [performance.md](../docs/reference/performance.md).

### Targets

| On 96 two-core machines | Must | Goal | Measured | |
|---|---|---|---|---|
| Changes a second, with freshness p99 within 1 s | 80,000 | 400,000 | 80,000 beside 300 queries/s; 400,000 with no queries | Must met; goal only without queries |
| Queries a second beside 80,000 changes, with p99 within 250 ms | 1,000 | 2,000 | 300 | **Missed** |
| Ten million bulk rows beside them | 10 min | 2 min | 53 s, but live freshness p99 was 2.6 s | Time met; **freshness missed** |
| A machine killed or frozen: worst freshness | 5 s | 1.5 s | 0.6 s and 2.3 s | Must met |
| The same: slowest query | 2 s | 250 ms | 0.3 s and 2.05 s | **Missed** for a freeze; 2 s is the load's own timeout |
| Changes a second per core, against 12 machines | 70% | 90% | 54% | **Missed** |
| 1,000 nodes under load and faults | | | [Failed](#1000-nodes), on 124 machines | **Missed** |

**Known fault:** viewers who arrive [seconds after a first load](#after-a-first-load) overload a cluster for up to half a minute.

**Not measured:** 1,000 machines, and vector recall at this size.

### Method

Virtual machines with 2 AMD EPYC cores and 8 GiB, in three zones, each with every role. One shard and 520,000 items a
machine, all 12 groups, vectors indexed, 3 staging and 3 search copies, TLS everywhere. The network is tunnelled through
the machines' own cores, so a saturated node's process got about 1.2 cores. Their speed varies by up to a factor of two.
On 96 machines the load came from ten processes on four machines.

Each figure is **one run of 30 to 60 s**, too short for merges to settle, with 90 to 300 probes a source. The fault run
lasted 300 s. Every run's [checks](../docs/internals/benchmark.md#checks) passed unless a line says otherwise, the final state on a sample
of 3,000 items for each load process. The commits differ, and are named. `cc61e29` was built before its last rebase, on
`40e77bb`. 

```sh
run="freshet bench --url $URLS --ca ca.pem --key-file admin.key --seed 20270106 --items 50000000 --parts 10 --part $N"
$run --load-only --connections 24
$run --resume 0 --rate 4444,80000 --queries 300 --probes 5 --connections 20 --seconds 60 --verify 3000 --out part$N.json
freshet bench merge part*.json
```

### Growth with the machines

Commit `cc61e29`. Items and open batches are in proportion to the machines. No queries.

| Machines | 12 | 24 | 48 | 96 |
|---|---|---|---|---|
| Items, in millions | 6.25 | 12.5 | 25 | 50 |
| First load, items a second | 29,300 | 41,200 | 74,300 | 127,800 |
| Freshness p99 at 4,167 changes/s a machine | 199 ms | 256 ms | 388 ms | 575 ms |
| At 6,250 | 247 ms | 425 ms | 827 ms | **1.2 s** |
| At 8,333 | 347 ms | 573 ms | **1.4 s** | **2.8 s** |
| Flat out, changes a second (freshness not timed) | 211,000 | 336,000 | 639,000 | 903,000 |
| For each core of the machines, against 12 | 100% | 80% | 76% | **54%** |
| CPU a change | 73 µs | 78 µs | 81 µs | 92 µs |
| Share of the cores that the nodes used | 64% | 54% | 54% | 43% |

So on 96 machines freshness breaks between 400,000 and 600,000 changes a second. A change costs a quarter more CPU there
than on 12. The larger loss is idle cores: a batch is answered when the slowest of its 96 shards is.

### 96 machines, 50 million items

| Commit | Changes/s | Queries/s offered | Freshness p99 | Query p99 | Failed queries | Cores busy, of 192 |
|---|---|---|---|---|---|---|
| `67d9a52` | 4,444 | 300 | 334 ms | 123 ms | none | 50 |
| `67d9a52` | 80,000 | 300 | 659 ms | 230 ms | none | 76 |
| `67d9a52` | 80,000 | 600 | **3.6 s** | **5 s** | 17% | 87 |
| `cc61e29` | 4,444 | 1,000 | **4.3 s** | **5 s** | 41% | 86 |
| `cc61e29` | 80,000 | 1,000 | **6.4 s** | **5 s** | 45% | 94 |

A query that fails does so at its 5 s timeout; none is partial. Freshness is timed by searches, so it suffers with them.
The slowest three machines that share their shards set the limit, since every search needs one of them.

#### The three failures, at full size

Commit `67d9a52`, beside 80,000 changes and 100 queries a second.

| `--scenario` | Freshness p99 | Result |
|---|---|---|
| `lagging-replica`, from one load machine | 1.5 s for moderation, 330 ms for the rest | Passed. At most 94 lookups a second on the primary, of 100 allowed. The 96 nodes share that budget, so items were hidden for 98,000 item-seconds in a minute |
| `hot-items` | 303 ms | Passed. Exact sums; 1.00 attempts a write, and 1.84 with `expect` |
| `bulk-flood` | **2.6 s**, at most 3.0 s | **Failed** its limit of 1 s. All rows were searchable after 53 s. Each of the ten load processes kept 128,000 rows in flight |

#### Faults

Commit `67d9a52`, at 80,000 changes and 100 queries a second.

| Fault | Worst freshness | Slowest query | |
|---|---|---|---|
| A zone of 32 machines cut off for 20 s | 6.2 s | 4.0 s | Healthy 4 s after it was back |
| One machine frozen for 15 s | 2.3 s | 2.05 s | |
| One machine killed | 0.6 s | 0.3 s | Copies were whole after 168 s, of which 60 are the wait before replacing |
| While those copies were made | 1.3 s | 1.4 s | |

30 of 30,010 queries failed. The load uses every machine as a gateway, waits 2 s for a silent one, and tries a query
twice, which accounts for the steps of 2 s. After all 96 were killed at once, the cluster was healthy 32 s from their start.

![Freshness and query time through the faults](fleet-faults.svg)

#### After a first load

Commit `639ec47`. The first 30 s of 300 queries a second, begun some seconds after the load ended.

| Machines | 12 | 24 | 48 |
|---|---|---|---|
| Failed queries | 22% | 38% | 7% |
| Worst freshness | 12.4 s | 7.7 s | 2.3 s |

That **breaks the promised 5 s**. Searches then build their filters' bit sets, while the compiler and the load's last
merges take much of the CPU. In earlier builds the next 30 s were as fast as later ones. Raise the traffic over a minute
after a first load, or after a restart of every node.

### More search copies

Commit `cc61e29`: 2 million items in four shards on 12 machines, no writes, 384 queries open at a time. The copies were
added with `freshet copies search N`.

| Search copies | 1 | 2 | 3 |
|---|---|---|---|
| Queries answered a second | 1,190 | 1,750 | 3,300 |
| Failed at the timeout | 2.2% | 0.1% | none |

### 1,000 nodes

| | Simulator, `c27201b` | Real, `cc61e29` | Real, `cc61e29` |
|---|---|---|---|
| Nodes, one shard each | 1,000 | 100 on 12 machines | 1,000 on 124 machines |
| From a mass start until healthy | 2.4 s | 45 s | 74 s |
| From losing a third until all copies are back, 20 s of it waiting | 21 s | 30 s | Not all came back |
| Checks | All held | None finished | **Failed** |

Eight or nine nodes shared each two-core machine, most with 400 MB of heap and no optimizing compiler. The 1,000 took
200,000 items. Idle, they already kept about 40% of the cores busy, and 4,444 changes and 20 queries a second saturated the
machines before any fault. The load gave up after two minutes without an answer, so **its answers were not checked**.
A killed machine had not been replaced 90 s later, when the third was lost too. Once all were started again, the cluster was
healthy within 66 s.

What still grows with the fleet: every node holds the whole map (about 5 MB of heap at 1,000 shards), every query and
get reads the cut of every 32 shards, and a gateway, a keeper or the control leader may be connected to every node.

### What one item and one query cost

| | | From |
|---|---|---|
| Disk, each staging copy | 1.5 KB | One of the 96 machines, with 1.56 million copies of each kind |
| Disk, each search copy | 2.0 KB | The same |
| Memory of that node | 3.7 GiB, with 1.3 GiB of live heap | The same. The rest of the 8 GiB caches files, and not all fit |
| CPU a change, all copies | About 90 µs | Flat out. At 80,000 a second batches are small, and each further change costs about 330 µs |
| CPU a query | 40 to 65 ms, or about 1 ms for each million items | Differences between runs at 100 to 500 queries a second |
| Queries a second for each search copy | About 100 | At this density, on any number of machines, since each search visits every shard |

### 900 million items: a projection

This extends the 96 machines 18-fold at the same density, and **none of it has been run**.

| | 300 queries/s | 1,000 queries/s |
|---|---|---|
| Search copies, beside 3 staging copies | 3 | 10 |
| Shards of 520,000 items | 1,730 | 1,730 |
| Machines with 2 cores and 8 GiB | 1,730 | 5,800 |
| Or with 8 cores and 32 GiB, and four times the items in a shard | 430 | 1,440 |
| Disk in use, in all | 9.5 TB | 22 TB |
| Cores for the queries themselves | 270 | 900 |
| Cores for 80,000 changes/s | 25 or more | 50 or more |

Queries set the size, and writes hardly count. Prefer the larger machines: they mean fewer messages for each search and
each batch. Shards are [split](../docs/tasks/cluster.md#splitting-shards) as machines are added.

What is likely to break first, in order:

1. **The slowest machines.** They ended the queries on 96 with under half of all cores busy, and one search would need an
   answer from each of 140 to 580 nodes. Merging in two levels spares the gateway, but does not shorten that wait.
2. **Small writes.** A batch of 2,000 changes becomes a request, a commit and a generation for nearly every change.
3. **The cut.** Each query calls three keepers for every 32 shards, so every keeper serves every query.
4. **The control leader.** It takes a TLS handshake from every node on its one loop thread, and at 1,000 nodes it changed hands
   several times during a start.
5. **A lookup budget.** It is divided among the nodes that run sources. Give that role to few.
