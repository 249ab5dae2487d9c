# A count and two facets on a large shard

On 75 machines with 4 million items a shard, 70% of 5,000 results pages a second were refused. Such a page is a viewer's search with a count, a facet of 60,000 tags and a facet of three ranges.

## The roofline

The full size has 127 shards on 768 cores. At 5,000 pages a second that leaves 1.2 ms of a core for each shard's call, with its messages and all other work.

A search filters by one of 20 categories, whose docs lie together. For a word that most docs have, the tags of 200,000 docs must be read, at 10 bytes a doc. That is 2 MB, or 200 µs at 10 GB/s, and 350 µs on a shard of 7.1 million.
A rarer word costs two cache misses a match. Nothing else needs more than a few microseconds, so the floor for the benchmark's mix is about 100 µs above the 85 of a plain search.

A profile had 42% of the counting in those reads, and 44% in choosing, reading and sorting the 500 keywords that a node sent for a page of ten. Relays then parsed and added up all 500 of each shard.

## The options

| Option | Result |
|---|---|
| A fixed depth of 50 or 100 on a fleet | Not built. A field of 300 values would stop being exact, and evenly spread values would lose most. |
| **A node with over 500 keywords leaves out those under a quarter of its tenth count** | Chosen. Such a facet was marked inexact already. Items are spread by hash, so a keyword with a mean count of 8 a node is left out by 3 nodes in 1,000, and loses 1 there. Zipf's law leaves about 45 keywords, and even counts leave all 500. |
| **One pass notes a ceiling for each 16 counts, and threads reuse the array** | Chosen, and timed only with the above. The search for leaders fell from 12% of the profile to 4%, and a call makes 256 KB less garbage. |
| List a window's docs first, and read their tags in a flat loop | No gain: 324 and 395 µs against 384 and 355. Dropped. |
| Remember each common word's counts | Not built. Every change of a tag would have to reach them. |

These are mean µs of `bench-queries --items 4000000 --shards 1 --load QUICK --nodes 25 --changes 10 --only viewers,viewers-counted`. The builds took turns on a busy machine.

| | A plain search | With the count and facets | Its p99 |
|---|---|---|---|
| Before | 84; 92; 96 | 504; 529; 526 | 1,306; 1,444; 1,386 |
| After | 85; 94; 80 | 340; 384; 355 | 976; 1,071; 990 |

The first run of each had a profiler attached.

## The price

A facet that is marked inexact can now be lower than it was. A keyword that is rare on one node and common on the others loses its count there, which is under a quarter of that node's tenth count. Before, it lost that only if it was not among the node's first 500.
Hashes make this rare, but ids that were chosen for their shard can cause it, and `KeywordFacetTest` does so. That test's oracle was changed to the new rule.
Aggregations, and with them `terms` under `/es`, do not use the rule. They still prove their counts or ask again.

## What is left

The page is still twice its floor. Reading tags is over half of the counting, and a tenth goes to tables that are rebuilt as items change.
By proportion a shard of 7.1 million needs 0.6 ms, which is half the budget, on a core that is faster than a fleet's. **So 5,000 such pages a second may still be too many at the full size.** No fleet has run this change yet.
