# Fresh text: an overlay, not a refresh

## The problem

A view is opened after every generation, 25 times a second for each shard, and it must match the text of that moment.
Lucene gets there by flushing a segment. A prototype put one refresh at 4 to 7 ms of CPU, and found that an overlay
saved only 13% at a refresh every 200 ms. So the overlay was not an obvious win.

## Both sides

The refresh side is `journal/trials/refresh-each-generation.patch` in commit `beb3418`. It swaps only the inverted
indexes: columns, records, filters and word splitting are the same. It uses Lucene's writer with the tuning of the
prototype, and refreshes an index only if the generation touched it. Each pair was run side by side with `bench-index`
(500,000 items, 3 shards, 2 cores of a busy machine, one run each).

| | Refresh | Overlay |
|---|---|---|
| CPU a change at 4,444/s | 363 µs | 36 µs |
| CPU a change at 20,000/s | 138 µs | 27 µs |
| One round at 4,444/s, p50 / p99 | 39 / 110 ms | 2.9 / 8.5 ms |
| Kept up | At neither rate | At both |
| Loading an item | 257 µs | 93 to 110 µs |
| Ranked query at 4,444/s and at 20,000/s | 3.6 and 5.8 ms | 3.3 and 4.8 ms |
| Heap | 308 to 327 MB | 471 to 477 MB |
| Disk | 1,016 to 1,171 MB | 1,024 to 1,177 MB |
| Reopening | 1.2 s, with no text to load: the trial drops it | 2.1 to 3.1 s |

The gap is wider than the prototype's for two reasons. Refreshes come five times as often, and there are three indexes
to refresh in most generations (text, tokens and tags), which counts against this side. And the prototype's overlay was
drained by indexing each document again. Here it is a Lucene `LeafReader`, which `addIndexes` writes out as it is, so a
document is inverted once, and one that is replaced before the drain is never written at all.

## How large, and for how long

Writing a segment costs something for every distinct term, and even a small overlay has most of the vocabulary. So
larger is cheaper. At 50,000 changes/s with a 3 GB heap:

| Overlay | Drains and merges, a change | Heap | Reopening the three shards in turn |
|---|---|---|---|
| 32,768 documents | 3.3 µs | 492 MB | 2.3 s |
| As the heap allows, up to 131,072 | 1.6 µs | 744 MB | 4.7 to 10 s |

I took the larger, and first drained only when full. That was wrong for a quiet shard: the overlay left by a load stayed
for ever, and a profile of a real node showed 40% of the query threads' time in it. Now a quiet overlay is drained after
5 seconds, and a busy one after 40, which also bounds a restart.

A checkpoint does not hold the overlay. Its documents are indexed again from the records, so that checkpoints need not
force small segments, and so that an orderly restart and a crash take the same path.
