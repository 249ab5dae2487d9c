# Text by term ids

## The problem

In 0.1.0 a change of text alone cost each search copy 35 to 43 µs, and three nodes of two cores took 28,700 of them a
second flat out. The index was 68% of a node's profile: splitting and inverting 26%, drains and merges 25%. The goal
of four times the peer leaves the whole cluster 94 µs a change.

Figures are CPU for one change on one copy, from `bench-index` (500,000 items, 3 shards, 2 cores, a 3 GB heap), on
8-core virtual machines. The same build varied by a third from one quarter of an hour to the next, so **only runs made side
by side are compared**, and most pairs were run once.

`bench-index --seconds 100 --queries 25`, four runs at once, on each of two machines at a slow time. The second build is `e3f33f7`.

| | Text, 20,000/s: 0.1.0 | Now | The mix, 80,000/s: 0.1.0 | Now |
|---|---|---|---|---|
| A change, µs | 51.1, 49.3 | 27.0, 24.4 | 11.5, 10.8 | 7.2, 6.7 |
| Of that, applying | 29.8, 26.3 | 17.1, 15.0 | 7.6, 6.7 | 4.8, 4.3 |
| Drains and merges | 14.1, 15.8 | 5.0, 5.0 | 1.8, 2.0 | 1.0, 1.0 |
| The longest round of generations, ms | 145, 520 | 53, 58 | 115, 130 | 48, 52 |
| A ranked query, ms | 5.9, 4.7 | 5.6, 4.8 | 4.0, 3.3 | 4.0, 3.4 |
| Heap, MB | 681 | 445 | 719 | 512 |
| Disk, MB | 1,370, 1,306 | 1,518 | 1,591, 1,570 | 1,760 |
| Reopening, s | 5.4, 5.6 | 3.0, 2.2 | 2.9, 3.4 | 3.3, 3.8 |

Text costs about half. The mix costs 62%, where half was the aim. About 100 MB of the heap saved is that of [vectors](vector-index.md).

## What was built

**Term ids (`c3256b9`).** The overlay had a table of terms for each field, whose postings lay beside the term and were
copied whenever they doubled. A word went through a cache of ICU's answers, was packed byte by byte, and was then
compared with a key somewhere in a 30 MB pool. Now one small table maps a run of text, as it was written, to its term ids.
It serves all fields and outlives the overlay, so folding, bigrams and stems are paid once for a word. Postings are found by
id, in slices that never move. Lookups wait across documents until there are 128 whose cache misses can overlap.

**Lucene's writer, fed directly (`c3256b9`, `683afe2`).** The files are still the default codec's, and still written by
it. But it gets its postings through a plain array in place of the packed doc map, and is told that every norm is 1,
which only loosens bounds that [our queries](matching-and-boost-pruning.md) do not use.

**Not rewriting what is about to die.** This was the larger part of upkeep, and took four tries.

| Policy | Drains and merges, µs | Heap | Verdict |
|---|---|---|---|
| 0.1.0 merges a segment once 40% is replaced. Then: a young one only past 70% (`a3caf92`) | 10.7, then 4.3, with the cheaper writer | | A merge still cost three quarters of a drain, since it reads every term and dead posting |
| Overlays of 262,144 documents in place of 131,072 (`acf4bae`) | 4.3 against 5.0; no gain on the mix | 100 MB more | Taken out |
| A segment with under 14% left has those indexed again (`9abd1e0`) | 3.2 against 4.1, and applying 0.8 more | 100 MB less, with the smaller overlay | Kept. Merges fell from 1.8 to 0.15 |
| A full overlay rests on the heap while it is losing 4% a second (`ae883df`) | 5.0 with none resting, 3.5 with one, 2.8 with two | 450, 690, 930 MB | Kept, with two. Reopening takes 4.9 s in place of 2.4 |

The last row helps only when a shard's text, or a hot part of it, is rewritten within a minute. The text benchmark does that,
and ordinary traffic does not, so **the benchmark's figure flatters a large shard**, whose segments die slowly and must be merged.
Overlays rest only in room that was already set aside for those that wait for a drain.

## What failed

- **Keys inside the table's slots, and a scan without branches (`60b6a51`).** I expected a sixth off applying, for one read
  of memory in place of two. It was 2 to 14% slower in four pairs. In the dense table the commonest words share cache lines,
  because they came first; in the sparse one each has its own. And words of exactly 24 bytes, common in Devanagari, no longer fitted.
- **One order of terms for all fields** made drains cheaper, and typos and prefixes dearer: 5.7 and 3.1 ms against 3.0 and 2.3,
  since each field walked the whole table. `bench-index` has no such query, and it was in main for 45 minutes before `bench-queries`
  showed it. Each field has its own order again, picked from the shared one when it is large (`df09b5d`): 2.9 to 3.8 ms, and 1.8 to 2.1.
- **The first hash of 64-bit words had collisions that no seed could prevent:** a flipped top bit passes through a multiplication
  unchanged, and the next word can cancel it. It was found by reading, and mended in `e3f33f7`.
- I estimated 10 µs in all. As in [the first layout](index-layout.md), I priced instructions too high and memory too low.
  Between two generations other work empties the cache, so probably a third of the words miss it in every table.

## Not built

- **Analyzing once, for all copies.** After the table of runs, analysis is one lookup, and a copy would need the same lookup to
  turn a term into its own id.
- **A document for each group.** A change of the catalog inverts the transcript and the creator again, 22 of 60 words. Leaving
  them alone would save about a seventh of a node's CPU on this benchmark, but every query would join its fields through ordinals.
  It is the largest thing left.
