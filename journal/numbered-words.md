# Numbered words, and the rest of what a change costs a replica

## The problem

With [packed records](packed-records.md) and [our own postings](postings-of-our-own.md), three nodes took 0.64 to 0.81 of 0.2.0's changes a second, and 0.54 to 0.69 of its changes of text.
In the profile of the index's thread, Zstandard was about a quarter of a change, of the mix or of text. A change of text expanded its record, and cleaning expanded and compressed
the records that had changed. In a load, compressing was a fifth of that thread, and learning dictionaries took 14 µs an item more.

Figures are CPU time from `bench-index` with a node's JVM options, on two cores of a machine that other work kept at a load of 25 to 100 on 32 cores. Builds ran side by side.
**No cluster was timed against 0.2.0 for this entry.**

## The roofline

On that machine a read at random took 21 ns within 1 MB and 146 ns within 4 MB, so its third cache is of no use. With misses overlapped, a line of memory took 17 ns.

By estimate a change of text misses 170 lines: 44 to number its 40 new words, 85 to post all 62, and about 40 for its record and new slices. That is 3 µs. The loops that only wait
for those lines take 6.4 µs, and the whole takes 19 to 23. A bulk row misses about ten lines, or 0.2 µs, and takes about 1.3. **So both are six or seven times their bound,** and the profile is flat.

## What was built

Each shard numbers its words, in the order in which they are met for a second time. A string is stored as those numbers, and the overlay takes the same numbers. So a word is
hashed once, when its value arrives. The item's other text goes to the overlay as it lies in the record, and packing a record again is a copy.

A word's key is 32 bytes, so that hashing, comparing and copying it take no branch. A string of one word is never numbered, since 100,000 creators' ids would fill the table.
A value that numbering leaves at over three fifths of its size is given to Zstandard by itself, once.

| Bytes a record, with the checkpoint, on Debian's package list | Plain | Compressed whole | Now | To apply, µs | To read, µs |
|---|---|---|---|---|---|
| A title and six descriptions | 372 | 237 | 163 | 28.5, now 27.6 | 3.2, now 2.6 |
| A title alone | 80 | 120 | 89 | 6.3, now 6.3 | 1.0, now **1.4** |
| A title and JSON | 488 | 220 | 222 | 8.8, now **11.4** | 2.1, now **2.7** |
| Text without spaces | 372 | 238 | 235 | 43.6, now **46.5** | 2.0, now **2.2** |

One run each. A value that ends up compressed pays for the numbering as well. The other side is in the history, at `e48828a`.

## Results

300,000 items in three shards. Three runs on fresh seeds, with the builds taking turns on the cores. µs on one copy, with every thread.

| | 0.2.0 | `e48828a` | Now |
|---|---|---|---|
| The mix, 50,000 a second | 9.3; 9.3; 8.5 | 13.4; 12.8; 13.2 | 9.3; 8.7; 9.7 |
| Text, 20,000 a second | 25.3; 26.9; 24.3 | 45.9; 43.3; 43.5 | **28.1; 31.2; 30.3** |
| A new item, with the compiler, before the mix | 72; 73; 67 | 116; 115; 132 | **79; 87; 109** |
| The same, before the text | 77; 82; 86 | 124; 157; 167 | **108; 127; 127** |
| Disk after the mix, MB | 995 | 843 | 736 |

"Now" is `088dd83`, and for text also the last step below. It has the ordering of docs in drains too, which serves searches and costs about 2 µs a drained document.

**The aim was well above 0.2.0's rates, and it is missed.** The mix is level, text is 11 to 24% dearer, and a load 10 to 60%. With text, 0.2.0 drained nothing: its postings in an overlay
are half the size, so they died on the heap. In a load it put its drains off for the same reason, and its compiler had a third less to do.

| One run each | 0.2.0 | `e48828a` | Now |
|---|---|---|---|
| A fleet's replica: 1.56 million items, 25 generations of 100 changes a second, for 4 minutes. The index's thread, µs | | 23.5 | 17.6 |
| The same: checkpoints; every thread | | 3.7; 45.3 | 1.5; 37.6 |
| The same: bytes an item on the disk | | 1,440 | 1,390 |
| 500,000 items in one shard, after 10 minutes at 4,444 a second: bytes an item | 2,400 | 1,780 | 1,580 |
| The same: µs a change | 22.2 | 30.0 | 20.2 |

So after long churn the disk is a third below 0.2.0's. **It is not a third below 2.0 KB:** the exact vector and its code take 380 bytes, and segments 410 to 550.

## Each change by itself

One pair each, so a difference under a tenth means little.

| Change | Before | After |
|---|---|---|
| Numbered words (`b9f26b1`): applying the mix; text. Not side by side, and both under a profiler | 11.3; 37.7 | 7.6; 24.2 |
| Many values' words looked up together, keywords taken as bytes, upkeep at most every 200 ms (`a1c6b3f`): applying text | 23.1 | 21.5 |
| The same: applying a new item | 48.9 | 37.8 |
| A checkpoint writes narrow and sparse pages as they are, 256 KiB at a time (`a1c6b3f`): its thread, with text | 1.06 | 0.36 |
| A kept filter tests only the items that crossed its own edge (`e2d65ec`). Keeping filters was 16% of that thread on the fleet | | Not timed alone |
| Three positions within a posting (`088dd83`). Following repeats was a fifth of a drain | | Not timed alone |
| Reading ahead at the right line of a sparse page | | Not timed alone |

## What gained nothing

- **Larger batches.** I expected that taking each step for hundreds of records would keep its table in the cache, and halve the misses. Batches of 32, 64 and 256 records took 5.6, 5.5 and 5.5 µs,
  and posting 512 or 16,384 words at a time 19.5 and 19.3. With finding spaces 64 bytes at a time and decoding records late, the whole step was 19.3 against 18.3 before it.
  A busy machine empties the cache anyway, so this may differ on a quiet one. They were kept.
- **The JVM's usual inlining:** 18.6 against 19.5 µs, with a third more compiling.

## What is left

- A posting of one int in the overlay, so that as many documents rest there as in 0.2.0.
- A document for each group would spare a change of the catalog 22 of its 62 words, and its read of the record. That read is still a wait for the disk when the page is not cached,
  which on the fleet was one page in five. **So a change of text can still cause a major fault.** No other change reads a record, except an item's first after a restart.
- A vocabulary never forgets. Once it is full, new words are spelled out or compressed, until the replica is filled anew from staging.
