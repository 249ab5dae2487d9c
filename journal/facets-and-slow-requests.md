# Facets, and the other slow requests

Figures are from `bench-queries` on a machine that other work kept at a load of 20 to 90 on 32 cores, where repeats differ by half.
Each pair was run side by side, once, unless it says otherwise.

## Facets and keyword sorts

A keyword past a field's first 63 values lives only in postings, so a facet or a sort read each match's record: 2 to 3 µs a match.

| Option | Why not |
|---|---|
| Lucene's doc values, written with each segment | Every change of a keyword would pay, in each merge, for facets that may never be asked. Not built. |
| Numbers for each segment's terms | Counts of about 18 segments would have to be joined by their text in each query. Not built. |
| **One table for each shard and field, filled by queries** (`c2130eb`) | Kept. |

A doc's values never change, so the table cannot be stale. It learns a doc from its record, and turns a whole segment's postings around once
a thirty-second of its docs have been read that way. A narrow search thus never pays for a large table. Shards' counts are
joined by text only for keywords that could reach the top.

| 500,000 items: mean and p99, ms | Records (`168318c`) | Table (`c1e6d06`) |
|---|---|---|
| Facet on tags | 247, 1,120 | 13, 49 |
| Sorted by the creator | 170, 710 | 15, 64 |
| Facet on the category | 10, 44 | 4.2, 16 |

The slow side finished only 14 queries of the first two kinds. **The category gained 2.5 times, not ten.** It never read records,
and a third of what is left is ranking the hits. The first large facet builds the table, and took 0.3 to 0.5 s.

The brute-force test had nine tags, so it had never reached a keyword outside the first 63. It now has hundreds.

## No words and no filter

Through HTTP, going from 50,000 to 500,000 items made an empty search four times slower, and words about one and a half.
Docs lead to ordinals at random, so each item cost two cache misses. `Browsing` (`7102964`) reads the columns in order, and looks up the docs
of only the items that could get in. At a million items, in separate runs, an empty search went from 29 to 9 ms and a sorted one from 18 to 7. It
is still linear, as are a keyword sort and a number filter's first uses.

## A page of 1,000

The search itself took 7 ms and the request 35. Three fifths of the node's time went to writing JSON, most of it the floats of embeddings, and on
the HTTP event loop, where every write waited behind it. Large pages are now written on a query thread (`c51dfbe`). They are no faster:
`fields` is the way to that.

## An idle node

The 8 to 9% of a core that was published is about what a node uses in its first minute. Three empty nodes, by the kernel's counters:

| Time since the start | Timers apart (`c2130eb`) | Timers aligned (`6719a78`) | Wake-ups of the loop a second |
|---|---|---|---|
| 0.5 to 1 minute | 6.5 to 7.5% | 6.1 to 7.1% | 119 → 86 |
| 1 to 3.5 minutes | 3.9 to 4.8% | 3.9 to 4.2% | 95 → 74 |
| 3.5 to 4.5 minutes | 2.4 to 3.1% | 2.7 to 3.3% | 85 → 70 |
| 8 minutes | | 1.8 to 2.2% | 68 |

Memory was 195 to 295 MB. The guess was that some timer did needless work, and the profile showed none. Code that runs ten times a
second stays interpreted for minutes, and then the compiler takes its share. Periodic timers now fire at multiples of their periods, which
took a tenth off the loop's time and is lost in the total. Each process counts from its own start, so that nodes on one machine do not
hold elections in step. What remains is Raft's heartbeats, the disk stamp's five fsyncs a second and the replicas' probes.
Those set the time of a failover or guard against an old disk, so they were left alone.
