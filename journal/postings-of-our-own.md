# Postings of our own

## The problem

Word searches decide the size of a fleet, and cost 15 to 22 times a bound: a static, uncompressed index of the same items that finds the
exact top ten, and parses no request and reads no record. The bound took 93 to 126 µs at 2 million items and 177 to 225 µs at 4 million.

Every figure here is CPU time on one thread, on a machine that other work kept at a load of 30 to 80 on 32 cores. The same build took 479 and 992 µs a few
minutes apart. So the headline figures come from a harness that runs 200 ms of searches, then the same searches on the bound, and so on. Even so the compiler
was starved, and each run's last round is its best or near it.

## Common words: Lucene's postings, or bits and bytes

| | Against the bound |
|---|---|
| Lucene's postings for each field, with digests of common words made by queries (`d81a81f`) | 13 to 18 times |
| One static Lucene segment, with a ready weight as the frequency. An earlier trial, not a product, and not run again | 3.6 times, in 115 bytes an item |
| Our own format (`c782f55`) | 4.5 to 6.1 times, with changes, parsing and ten records |

Later the second row was run again at 1.56 million items, in turn with the bound, which is the same search on bits and bytes. Lucene's postings took 423, 462 and 457 µs, and the bound 107, 141 and 141.

The second row leaves out what a product adds: some twenty segments, overlays, and exact scores under weights that a request may change. By estimate,
opening Lucene's postings for those would alone have cost twice the bound. So only the first and the third were built.

A word has one list for all fields. It is a bit set if over 1/32 of the docs have it, and otherwise an array. Each posting has a one-byte *code* that bounds its
weight, and each 64 docs of a bit set their highest code. Positions run on across a doc's fields, so they also say in which field a word is.

Codes only prune. They are made by a `Yardstick` of weights and mean lengths, and a search scales them by the most that its own statistics
can add. So merges copy them, replicas may differ in them, and no score changes. Boosts are read from the columns at the view, so no stored bound can go stale under a load of scores.
Docs that pass all bounds wait, and are scored best bound first.

Filters' bit sets belong to the writer, and lie in pages that views share. A merge closes up its sources' bits with `Long.compress`.

## Results

The last round of each run, in µs, alternated, at `4530bfc`:

| Viewers' mix | 0.2.0 | Now | Times the bound, 0.2.0 | Now |
|---|---|---|---|---|
| 2 million items | 1,731; 2,042; 2,079 | 648; 720; 724 | 14.8; 15.0; 14.2 | 4.9; 4.7; 6.1 |
| 4 million | 2,254; 2,787; 4,173 | 1,071; 1,019; 1,038 | 12.8; 17.7; 15.3 | 4.5; 4.9; 4.8 |
| 2 million, with 500 changes and 2,000 quality scores a view | 3,032 | 913 | 24.5 | 6.6 |
| 4 million, the same | | 986 | | 5.0 |
| 500,000 items of Debian's package list | 420; 420; 858 | 248; 277; 230 | | |

The round before the last was 4.6 to 6.8 times the bound now, and 14 to 31 for 0.2.0, without the load of scores. The goal of 2.5 is missed.

## Each change by itself

At 2 million items, one run each, so a difference under a third means little.

| Change | Before | After |
|---|---|---|
| The format, the matcher and the writer's bit sets (`c782f55`): viewers' mix | 2,283 | 479 |
| Try the leading 1/512 or 1/32 of a sort field first, as a filter (`c6914d2`): a word, sorted | 1,433 | 287 |
| The same: everything, sorted | 19,112 | 208 |
| The same, by the id's hash: a blank search; a range filter alone | 13,919; 6,613 | 196; 119 |
| Rank a sample, then list the keywords before its last hit (`c6914d2`): sorted by keyword | 43,876 | 3,646 |
| Count few buckets by their bit sets (`c6914d2`): a facet of categories | 12,931 | 3,183 |
| Eight more bits in a marker, and bits asked before lists (`c6914d2`): share of seeking in the profile | 5.5% | 2.5% |
| Read ahead in dictionaries and positions, and reuse buffers (`5c5a735`): times the bound | 5.0 | 4.4 |
| Cut postings down to the searched fields (`4530bfc`): `search_in` a title; the same, counted | 7,612; 141,646 | 849; 1,524 |

The last row mends a fault of the design. With one list for all fields, `search_in` had to test each match's positions, and pruned by the wrong
weights. No benchmark had such a search until one was added.

## Wrong guesses

- That long lists would dominate. The median search costs three quarters of the mean, and ten times the bound's median. It is dependent cache misses: by estimate
  eighteen dictionaries, thirty exact scores and ten records.
- That those were page faults. On this machine there were a few hundred a second. On the fleet's machines first touches did show, so a segment is now mapped by its writer (`2d1dadf`, not measured).
- That keeping bit sets costs the writer nothing. On 48 machines it was 15% of that thread, as every change of a counter looked up its doc. Now only a change that crosses an edge does (`5cfc8c4`, not measured again).
- That a map of four fields is free. Its lookup showed as an eighth of the profile of indexing text, and became an array.

## What it costs

- **Disk.** A text segment takes 330 bytes an item, where Lucene's took 120, and keywords 54 where they took 22. Entries are not packed, and every field keeps positions.
- **Indexing text** was not to get dearer. That holds only where the heap is short. An overlay's posting has two ints, so fewer docs fit and more are drained. In µs a change of text,
  without the compiler's time: with 1 GB of heap 53.8 before and 45.5 after, and with 2 GB 25.5 before and 38.7 after, one pair each. The writer's own part rose by 12 to 20%.
  At `4530bfc`, after records had been packed too, that part was 38 to 47 against 18 to 20 in three alternated runs. The cause of that further rise was not found.

## What is left

The profile at 2 million items is flat: a seventh each in reading codes, in the windows' bits and in records, and a tenth each in exact scores and dictionaries. Typos cost 3 to 4 ms
against 5 before, mostly in walking each segment's dictionary. Prefixes and facets of many keywords had become slower. [A later entry](sections-and-tiers.md) mends those, adds tiers, and tries a cache of repeated searches.
