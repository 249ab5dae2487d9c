# What a first load costs

## The problem

Three machines of two cores [loaded 9,205 Quillmarket items a second](dense-runs.md), and the aim is 20,000. Each machine holds every item, so it may spend 100 µs on one.
It spends about twice that. **The aim is still missed.** The steps below take about an eighth off, and only building once and shipping the files can take the rest.

## Method

`bench` loads twelve bulk rows an item. Each thread's CPU time was divided by the items, leaving out the compiler, which takes about 30 s on each node whatever the load's size.
Shares are from async-profiler. The machine ran two to five threads for each core, so **no rate from it means anything**. Old and new ran at the same time, and each figure is from one such pair.
Nothing here was run on real machines, with TLS, or with more than 1.9 million items.

## Where the time goes

Three nodes and 600,000 items, before the changes: 194 µs an item on each node.

| Part | Share | Done by | Its bound on one thread, from those times |
|---|---|---|---|
| Indexing: text 7, keywords 4, records and their words 9, vectors and numbers 3 | 28% | Every copy | One thread a shard, at 55 µs: 18,000 items a second |
| Applying, with reading ahead | 19% | Every copy | The loop, which all its work held to 18,000 a second |
| HTTP, and reading JSON | 15% | One gateway | One event loop, at 55 to 65 µs for each item that it reads: 16,000 a second |
| Raft, the log, messages, and assembling records | 14% | Every copy | One entry of 1 MB, or about 650 items, is in flight for each shard |
| Write-backs, with packing, and flushes | 9% | Every copy | |
| Drains and merges | 6% | Every copy | It was 9% on one node with 1.9 million items |
| The collector | 5% | | It was 12% where its pauses missed their goal |

No method has over 3%. With 1.9 million items, asking RocksDB for new ids was 2.2%, and compactions 2.3%.

## What was changed

| Step | By itself |
|---|---|
| **An item's first values make its row once** (`FirstValues`). Beside it, groups are found by an array, the rules walk only derived and linked groups, and an item's changes share one id and one probe of the cache | One node's loop: 51 to 39 µs, while its other threads were 6% dearer in that run. On three nodes applying fell from 15.4% to 7.8% of the samples. These parts were not timed apart |
| **The young generation is at least a fifth of the heap** | The collector's threads: 23.5 to 9.6 µs. Young pauses: 304 to 116 a node, and 17.8 to 7.5 s in all. Their median rose from 35 to 52 ms |
| **A bulk request that is wholly throttled is answered after 2 s** | Six senders against a node that is short of room: 0.33 to 0.07 cores, where it idles at 0.03 |
| The page of a column that new items fill doubles, where it grew by an eighth | Copying pages was about 2% of the samples. The gain was within the noise of the workers' time |

- `FirstValues` is a second way to the same row, which is a risk. So it takes only plain puts of groups that have no cell, and on which nothing depends, and it makes the cell with the rules' own code.
  The owner is left to the rules. `FirstValuesTest` holds it against a shard that gets each change alone.
- Thousands of items are in flight in a load, as lines, changes and records, and they outlive any young collection. G1 met the long pauses by shrinking the young generation to its least,
  and then collected every 150 ms, for 25 to 35 ms. An item allocates about 70 KB.
- The larger young generation has a price: each pause is longer. Beside 4,444 changes and 100 searches a second, one node had 23 pauses a minute in place of 57, with a median of 28 ms against 24, and a longest of 146 against 110.
  Three nodes that were starved of CPU had a quarter as many, but of up to 631 ms against 290. Freshness was far beyond its limit with either setting in those runs, so **the effect on the tails is not known.**
  The gain may also be smaller on a quiet machine, where pauses meet their goal more often.

Together, on three nodes with 380,000 items, an item fell **from 245 to 212 µs**. So short a load is dearer, since much of it runs before the compiler is done. The newer build also had other work on the index.

## RocksDB's options were left alone

I had expected most from them. This trial is RocksDB alone, with 7.1 million items and every size divided by eight. The writer waited for compactions. Figures are bytes an item, of which flushes wrote 745 more.

| Stores; flushes a compaction; growth | Written by compactions | The same in the last third | Most on the disk |
|---|---|---|---|
| **3; 12; 10, as now** | 1,304 | 1,300 | 835 |
| 3; 4; 10, as now on a filling disk | 2,999 | 3,407 | 823 |
| 3; 12; 4 | 1,310 | 1,330 | 850 |
| 3; 24; 10 | 866 | 1,739 | 794 |
| **1; 12; 10, as now** | 2,073 | 2,927 | 972 |
| 1; 4; 10 | 2,740 | 3,864 | 912 |
| 1; 12; 4 | 1,682 | 1,754 | 854 |
| 1; 24; 10 | 2,073 | 2,927 | 972 |

At [about 6 ns a byte](packed-staging.md), the best of them saves under 3 µs an item. More flushed tables also make each new id dearer to look for, and a growth of 4 costs room once items change.
The rule for a filling disk is poor in a load, since nothing is replaced: it may be why compactions reached 60% of a core on real machines. It acts only with under 5 GB free, and a store cannot yet tell a load from changes.

I also guessed that RocksDB's Java binding throws a C++ exception for each missing key. The profile has none: that time is the filters' cache misses.

## The load generator

`bench` takes 38 to 53 µs for an item, without TLS. So 500,000 items a second need 19 to 27 cores. A third is making values, and a sixth writing numbers. It was not changed.
A part keeps only `--connections` / 2 requests of 500 items open. With the default, one node's leader had nothing to propose for a third of the time, so give a fleet's parts more.

## Building once: a design, not built

[Another design](building-once.md) was built later.

From the shares above, and 4% for shipping, which is a guess:

| What is built once | Estimate for each machine |
|---|---|
| Nothing, as now | 170 µs |
| The index | 135 µs |
| The index and staging's tables, with no rows in the log | 85 µs |

So shipping the index alone is not enough, and 40,000 a second also needs cheaper parsing and indexing.

1. **Chunks.** A gateway routes rows as now, but to one of the shard's three machines, in turn. That builder gathers about 100,000 items, decides them against empty rows with `FirstValues` and the rules, and writes one sorted table and one set of index files.
2. **Acknowledgement.** A row is confirmed only when a majority has synced its chunk and one Raft entry names it. That takes seconds, and a gateway's heap cannot hold so many open requests. So this path suits jobs that can read their input again:
   imports, restores, snapshots and second indexes. `/v1/changes` would need the builder to sync the rows to a majority first, which keeps the log's share.
3. **Precedence.** The entry gives the chunk a range of sequences, so its cells must count from a base. An id that the shard already holds cannot be taken in by a file, since the table would hide the newer row.
   Each replica probes its store for the chunk's ids, ahead of the entry, and again for those changed since. It applies those rows by the rules, and masks them in the index's files. That probe is the 1 to 5 µs that new ids cost today.
4. **What stands in the way.** Each replica numbers words, ordinals, common keywords and vector centres for itself, so a file means nothing to another. A chunk must carry its own, or the shard must agree on them through the log.
   The feed and the assemblers follow one notice for each sequence, and would have to scan the range. Room must be reserved for a whole chunk. Chunks of hashed ids all overlap, so compactions and merges stay with every copy.

A smaller step is to let one search replica index, and the others copy its files afterwards, as a new replica does. It was not built: the shard would have one copy to search for the whole load and some minutes more.
