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

## Few matches, and keywords as bytes

A later profile sorted the searches by their matches. **Nearly half of them have under 64, and those with 64 to 4,000 cost at least two thirds as much as those with 30,000.** So most of the cost was not reading tags in bulk.
Every search made four passes over 60,000 counts, waited for each match's tags in turn, and decoded up to 500 keywords.

The old and the new code ran in one process on one changing index of 4 million items, as one of 128 shards. They took turns of 50 searches, and every fiftieth reply was compared. None differed. The machine was busy, so only the pairs say something.

| Mean µs of a whole page, three rounds | Before | After |
|---|---|---|
| All pages | 384; 397; 324 | **329; 342; 279** |
| No match, which is a fifth of them | 99; 93; 72 | 74; 65; 52 |
| 64 to 255 matches | 424; 413; 350 | 334; 331; 279 |
| 1,024 to 4,095 | 603; 633; 521 | 466; 500; 409 |
| 16,384 to 65,535 | 629; 677; 535 | 630; 706; 567 |

| Change | Its own gain |
|---|---|
| The keywords that were met are listed while they are few. A window with under 16 matches is read by items, and the leaders' first bytes are read together | 10% of the mean, in a build that differed only in reading ahead. The three were not timed apart |
| A window with few matches lists them, finds their places and copies their tags, in three loops | The other 4%, by subtraction |
| Keywords stay in UTF-8 until they are shown. The bytes on the wire are the same | See the next table |

| µs for 25 replies of 400 keywords each, in three pairs | As strings | As bytes |
|---|---|---|
| Encoding | 607; 630; 664 | 119; 155; 178 |
| Parsing | 522; 548; 578 | 215; 274; 305 |
| Adding up, which now also uses a plain array | 700; 718; 745 | 404; 507; 523 |
| Choosing the first ten, which no longer builds a map | 249; 254; 260 | 57; 70; 75 |

That is about 45 µs less for each such reply, and mostly on the loops of relays and hubs. About a third of the benchmark's pages have replies of that size.

### What did not work

A small program read the tags of 213,000 docs from a cold array in several ways. These are µs, from one of its rounds.

| Share of the docs that match | 0.2% | 1% | 4% | 16% | 45% |
|---|---|---|---|---|---|
| One loop, as before | 47 | 207 | 335 | 259 | 575 |
| **Three loops**, now used up to 8% | 19 | 120 | 178 | 272 | 585 |
| The whole window read ahead in order, and then one loop | 79 | 111 | 166 | 266 | 606 |
| Exactly four tags for each doc, so no table of starts | 7 | 38 | 56 | 192 | 417 |

- Reading the window ahead did not keep its promise in a node's code, where it was slower than three loops.
- Three loops for all windows made pages with many matches 10 to 20% dearer, in a build that did not yet read its counts ahead. That may be why the earlier trial showed no gain.
- I guessed that the processor made loads wait for earlier stores. A test showed that it does not. Memory is simply slow here, at 15 to 20 ns a miss even when misses overlap.

## What is left

The page still costs a shard over three times a plain search, and reading tags is half of the counting. Slots of one size would take about a tenth more off, but lists of uneven lengths then need a second layout.
The matches are also found twice, once to rank and once to count. **So 5,000 such pages a second may still be too many at the full size.**
