# What a load leaves behind

## The problem

In the four minutes after a load, a real column [answered 1,500 of 5,000 searches a second](dense-runs.md), with a freshness of 9.7 s. We had blamed merges, compactions and the compiler.

## What the profiles showed

| Cause | Seen | Change |
|---|---|---|
| **Taking in a merge held the index's writer.** A load's drains are too small to be ordered by sections, so their merge scatters every doc. Each kept filter then walked a linked list with an entry for each doc | About 6 s of the writer's CPU in 40 s, on one node with 3 million items | `MovedBits` moves a doc once for 64 filters |
| Staging's reads of cold rows, which ask every waiting table | 28% of a real machine's CPU | [They are batched](cold-rows.md) |
| Made-up searches, which keep the code for large indexes compiled. Their counts and facets cost a step for each match, and their ranges filled the filter cache | 10 to 20% in a load on real machines, and 12% beside 3,000 real searches | They are plain searches now, and stop when real ones come |
| Counts of words. A table of statistics lasts for a million changes or more, which is seconds of a load | 9 to 11% of a builder at a million items, and 1% at four million | The keeper waits until the load has ended, and made-up searches take any table |
| The compaction of a load's tables took every idle cycle. A low priority does not help where a busy machine is slowed as a whole | 25 to 45% of a core for minutes | It writes 10 MB a second while the node is searched, unless writes or the disk would suffer |
| A load may leave 16 segments, and over ten started urgent merges | 2% on that node | A load's allowance lasts until its segments have been merged |

Moving 128 filters through a merge of a million docs, by itself, in three runs:

| The new order | Before | `MovedBits` |
|---|---|---|
| Scatters the docs over 37 sections | 18 to 26 s | 0.10 to 0.12 s |
| Keeps them in order | 0.03 to 0.05 s | 0.09 to 0.11 s |

One way for both is simpler than choosing, and the second row is small beside moving the docs themselves. The other changes were not timed one by one.

I also thought of letting a table of statistics last for a quarter of a load. It would then have outlived the load by hours, with counts from its first part.

## Left

- The compiler still works for half a minute of CPU after a load. Made-up searches pass neither HTTP nor other nodes, and a node whose only replica [rests](building-once.md) makes none meanwhile.
  A real column of one shard refused 80,000 searches in its first 30 s, and met its targets from the 45th second on. So such a node now practises in bursts once it has opened, until real searches come. That was not timed.
- The writer still finds each new filter's items, and moves each merged doc, in one piece.
- Each copy makes the merges that follow a load for itself.
