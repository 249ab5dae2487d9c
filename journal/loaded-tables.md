# A load that rewrites less

## The problem

[A first load](first-loads.md) cost each real machine about 190 µs an item, and may cost 100. Each machine also wrote about 6 KB an item, of which 2 KB stay.
**The aim of 20,000 items a second for a shard has not been reached by the steps below.**

## Method

`bench --load-only --connections 24` loaded one shard, on nodes with 2 GB of heap and without TLS. Each thread's CPU time was taken over the last 70% of the items, without the compiler's.
Parts of a thread are from async-profiler. The machine ran two to four threads for each core, and one build varied by a tenth between runs. Each figure is from one run, or one pair.

## Why files are still not shipped

On three nodes the index was about 41% of a node's CPU, staging 38% and the gateway 15%. If one machine indexed for all three, it would still have 79% of its work, and the others would wait for it.
Only dividing the index among the three gains more, and that needs shared ordinals, words and centres. That is an estimate, and neither was built.

## What was changed

| Step | By itself, for each item |
|---|---|
| **A write-back of mostly new rows becomes one sorted table** (`TableLoader`), and its values are packed 48 at a time (`OutgoingValues`) | Write-backs and flushes: 17.7 to 11.7 µs, on one node with 4.5 million items. The two parts were not timed apart |
| **Those tables wait, and are compacted together** (`CompactionPlan`) | Compactions during the same load: 10 µs to none, and all writes 25.6 to 19.5 GB. One compaction of 3.3 GB is then still due, and is not in these figures |
| **A filter of stored ids** spares the reads for new ones (`StoredIds`) | Those reads took 7 µs, and 33 µs with waiting tables. What is left of them was not timed apart |
| **A word of up to 12 bytes lies in its slot** of the `Vocabulary` | Finding words: 2.4 to 1.3 µs in `bench-index`. Staging does the same again. A full vocabulary takes 3 to 6 MB more |
| New items go to one structure after another, and their cells are decoded once | Records and fields: 16.7 to 13.9 µs in that pair. Code that had not changed was 2 to 12% cheaper too |
| A vector is not compared with centres whose signs are far worse than the best | Placing: 3.3 to 1.9 µs. Recall@20 was 0.997 in 50 searches of 500,000 items |
| Vectors are prefetched as they are written, and the log is sorted less often while they pour in | Under 1 µs. A search in a load may scan a third of the log unsorted, in place of a twelfth |
| While overlays fill and hardly anything is replaced, 16 segments are merged at once | Not timed. `MergeChoiceTest` shows each document rewritten at most once. A search in a load may read ten more segments |

Three nodes took 118 µs an item before, with 700,000 items. With these steps they took 104 with 1.5 million, and 110 to 112 with 700,000. So short a load has few merges and compactions, where most of the saving lies.

## What went wrong

- **Waiting tables alone were a loss:** one node went from 168 to 188 µs. Each new id asked the filters of all the tables, at about 1 µs each. I had guessed a tenth of that.
  The filter of ids is not saved, so a node that restarts in a load has none. Tables therefore wait only while the store is seldom read.
- A load's write-back is larger than a memtable, and each of its flushes was followed by a table of 1.4 KB. So a compaction began after six real tables, and not twelve. The earlier trial of RocksDB alone could not show that.
- After a load, reads ask all the waiting tables until their compaction has ended. It begins 40 s after the last one, at a low priority. Its effect on searches was not measured.

## Crashes

The store is synced before a table is taken in, so a crash still leaves the batches up to some point. `LoadedTablesTest` holds this against RocksDB itself. The simulator's store takes the same steps, and `CrashInALoadTest` cuts the power at each.

## The stages wait for each other

No thread was busy for more than two thirds of the time, yet the backlog stood at the bulk window's limit of 49,152 rows. That is only 4,096 items.

So after 20 s without live writes the window may be twice as large, and the extra rows hold no live write back. And once 16,384 changes wait, the assembler
sends the next generation while the last is being applied. Sending ahead alone showed nothing certain: 7,750 against 9,687 items a second, and then 8,672 against 7,840.
Both together, with 800,000 items, one run after the other:

| Pair | Before: items a second; µs an item | After | Cores used by a node |
|---|---|---|---|
| First | 12,033; 109 | 14,791; 97 | 1.31 to 1.44 |
| Second | 15,571; 78 | 17,983; 78 | 1.22 to 1.40 |

The machine grew quieter during these runs, which is why an item became so much cheaper. The price is that the first live write after a quiet time may wait behind twice as many bulk rows, within the same 1.2 s.

A load of 500,000 items gained nothing: 12,571 and 11,254 against 12,726. Three seconds after it, nodes that had not rehearsed took live writes, searches and a bulk job.
The worst freshness was 1.3 s before and 2.4 s after. A new job inherited the load's window, so a live write after a quiet time now resets an unused window. That gave 1.8 s.
**These single runs do not show whether a cost remains.** Every check of the answers passed.

## Left

- Finding new vector clusters places every vector again at each doubling. Vector merges were 7% of a real machine's load at 3 million items.
- `freshet import` still reads and encodes on one thread, and neither it nor long texts were timed with these steps.
  Before them, one node spent 1,059 µs on an item of `--mix long`: 288 in HTTP and JSON, and about 110 in finding words.
