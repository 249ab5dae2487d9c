# The index's layout

## The problem

Every change is indexed on three search copies, and the whole cluster has about 50 µs of CPU for it. A prototype put
the reindexing of one whole record at 166 to 230 µs. Three quarters of the changes are counters, scores and flags.

All figures here are from `bin/freshet bench-index`: 500,000 items in 3 shards, a generation and a view for each
every 40 ms, 2 cores, a 1.6 GB heap unless said otherwise. The machine was shared, with a load of 30 to 90 on 32 cores,
so the figures are high, and single runs. Each pair was run side by side: trust the ratios.

## Both sides

| At 4,444 changes/s | One Lucene document (`68c0cd7`) | Columns, log and overlay (`df262bd`) |
|---|---|---|
| CPU a change, with merges, GC and JIT | 830 µs, and it fell behind | 44 µs (17 of them JIT and other threads) |
| Applying one round of generations, p50 / p99 | 86 / 1,158 ms | 2.9 / 12 ms |
| Loading an item | 271 µs | 100 µs |
| Ranked / sorted / vector query | 5.8 / 4.8 / 19 ms | 3.3 / 2.9 / 9.0 ms |
| Heap | 138 MB | 489 MB |
| Disk | 1,031 MB | 976 MB |
| Reopening | 0.9 s | 2.4 s |

The query figures are not like for like: matching was rewritten between the two commits. With the same query code, the
first version of the new layout took 3.3 to 3.7 ms for a ranked query, against 4.2 to 5.8 ms.

The whole-record side cost far more than its prototype, since it also keeps the record in Lucene, embedding included, and
so rewrites 1.4 KB at every change and merge. The price of the new layout is heap: 3.5 times as much.

Fixed costs dominate at that rate. At 50,000 changes/s with a 3 GB heap a change took 12.7 µs: applying 8.1, drains
0.6, merges 1.0, checkpoints 0.7, log files 0.6, GC 0.3, JIT 1.6. **The aim of 8 µs is missed.** A change of
text alone, spread evenly, took 75 µs at 15,000 a second. What is left is flat: 39% of applying is splitting and
inverting text, 20% is fetching held records from memory, and no other step is above 7%.

## The last version, on a machine of its own

`acf53be`, on an 8-core virtual machine that ran these four runs side by side, with a node's JVM options. One run each:
80 measured seconds, and 40 for the whole record.

| Layout and traffic | Heap limit | CPU a change | Round p99 | Ranked / sorted / vector query | Heap | Disk | Reopening |
|---|---|---|---|---|---|---|---|
| Whole record, 4,444/s (it fell behind) | 1.6 GB | 602 µs | 169 ms | 4.8 / 4.1 / 16.6 ms | 138 MB | 1,101 MB | 0.4 s |
| Columns, 4,444/s | 1.6 GB | 43 µs | 6.4 ms | 1.4 / 1.3 / 6.7 ms | 296 MB | 1,066 MB | 1.3 s |
| Columns, 60,000/s, while profiled | 3 GB | 12.6 µs | 44 ms | 2.3 / 2.1 / 8.2 ms | 694 MB | 1,408 MB | 5.4 s |
| Columns, text only, 18,000/s | 3 GB | 44 µs | 46 ms | | 667 MB | 1,409 MB | 2.6 s |

Loading took 62 to 66 µs an item, against 193. I had blamed the busy machine for missing 8 µs, but a quiet one gave the
same figure. At 4,444/s, 12.5 of the 43 µs are the small drains and their merges that keep queries fast.

With 1.5 million items on one core and a 1.6 GB heap, 20 minutes at 8,000 changes/s (`df262bd`) ran with no full
collection but those asked for. The live heap stayed near 0.97 GB, a third of it vectors. The disk grew from 2.7 to 3.9 GB
and **had not levelled off**: large values gather garbage slowly, toward a bound of about 5 GB.

## Decisions inside it

**An undo log, not pages copied on write.** With updates spread evenly, each one would copy a page, and the copy would
live long enough to be promoted. Changing in place costs one 16-byte entry. A reader pays a second load, of the item's
stamp. This was reasoned, not measured.

**A log of our own, not RocksDB.** The prototype's guarded write and row read cost 36 µs, which is over four times the
budget. An append and an address in a column cost about 2 µs with the read, and a snapshot of the columns is a snapshot
of the records for free. Entries are checked on each read, since checking gigabytes at start-up would not be quick.

**63 keywords as bits, the rest in an index of the field's own.** The configuration does not say whether a keyword is
a state or a tag, and should not have to. Taking the first 63 values needs no statistics and no migration, and a value
is never in both places. The cost: sorting and facets on the other values read records.

**All text in one document.** A transcript's change inverts the description again: about 9 tokens a change, where
separate indexes would need under 5. But scoring across fields needs shared doc ids, and joining common words' postings
through ordinals would cost every query more than the writes save. Not built.

## What was wrong at first

I expected about 8 µs from the first version (`453197d`) and measured 28. I had counted instructions, and the time was
cache misses: on this virtual machine one costs some hundreds of nanoseconds.

| Step | A change | A ranked query |
|---|---|---|
| An object and an array for each overlay term; filters test a column for each candidate | 27.8 µs; 24 s of GC in a 3-minute run | 6.9 ms, 40% of it in the filter |
| Two flat arrays a field, terms prefetched 64 at a time; filters cached as bit sets (`6913574`) | 19 to 21 µs, GC 0.5 | 3.7 ms |
| Held records prefetched 32 at a time (`93d6956`) | 16.4 against 19.2 µs | |
| Columns, old values and words prefetched too (`2db72f0`), overlay size unchanged | 15.7 against 18.0 µs | |
| The overlay as large as the heap allows | 12.7 against 15.7 µs | 3.8 against 4.5 ms |

The first two rows were not run side by side. Transparent huge pages gave 19.2 against 21.1 µs in one pair.

The whole-record layout first mapped an ordinal to its doc by a term lookup. A vector query asks for every item's, and
took 816 ms. That was mended before it was tagged, so that the comparison is fair.

At 1.5 million items the index took 931 MB of a 1.6 GB heap, because overlays cost about 2.5 times what they hold.
They now give way as the columns grow.

## Later

[Text by term ids](text-by-term-ids.md) and [the record log](record-log.md) go on from here.
