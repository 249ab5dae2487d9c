# Ranking plain words, and a search's fixed cost

## The problem

On 75 machines the query threads took 190 µs for each search and shard, and were the largest cost. With a tenth of the items they still took 110. The aim was half.

## The method

One thread ranks the workload's mix as one of 128 shards, in batches of 16, and decodes each search and encodes its reply. Between batches the index takes 800 changes and 2,000 bulk rows a second.
Two builds run side by side on linked copies of one index, with the same searches, and a checksum covers every reply by words. The machine's load was 40 to 170 on 32 cores, so **only pairs can be compared.** Two equal builds differed by 1% on two cores each, and by 12% on one.

## Where the time went

The shard had 4 million items, in two large segments and four small ones.

| The rarest word's rank | Share of searches | µs | Postings read | Boosts read | Docs scored |
|---|---|---|---|---|---|
| Over 2,500 | 36% | 61 | 140 | 8 to 81 | 1 to 6 |
| 160 to 2,500 | 21% | 95 to 133 | 1,000 to 1,900 | 67 to 202 | 5 to 8 |
| Under 160, one word | 13% | 82 to 97 | 220 to 440 | 79 to 124 | 7 |
| Under 160, two or three words | 10% | 145 to 294 | 950 to 3,700 | 59 to 348 | 7 to 11 |
| Sorted; a vector | 10% each | 81; 186 | | | |

So a search that reads 140 postings took 61 µs. It touches about 150 lines of the index, in some 65 steps that wait for each other, which at 130 ns a step is a **roofline of about 10 µs.** For the mix, by the same count, it is about 25.
The same search took half the time when it was run twice in a row. So half was instructions, most of them setting up each segment, and half was memory.

## What was built

**A ranking of its own for plain words** that are all required, under filters that are bit sets. It walks the rarest word within the filter's stretch, and looks another word up only once a doc needs it. Boosts are read for the best bounds first.
It only finds and bounds docs. Exact scores, the page and the boosts are shared with the general ranking, which also takes over where all words are common. `LargeSegmentsTest` runs 500 searches both ways.

| Mean µs at 4 million items, one pair each | Before | After |
|---|---|---|
| The plain ranking, the mix. The kinds that it leaves alone were 7 to 12% slower in that pair | 108 | 98 |
| The same, for the rarest words; the next rarest | 63; 130 | 45; 97 |
| With arrays kept by the thread, short sorts by insertion, and sections in small segments, the mix | 105 | 84 |
| The same: bytes allocated; a vector | 43,900; 199 | 27,100; 170 |
| A sort's few matches found in the same way: the rarest words, scaled by the unchanged kinds | 69 | 56 |

The changes within a row were not timed apart. Nor were two more: a hash table in front of the words' statistics, whose search had been 1.2% of a node's CPU, and a pool that wakes the query thread which worked last, where ten took turns.
[Vector searches no longer read records](late-cosines.md) on the shards.

## The result

A shard of 7.1 million items, in four large segments and four small ones. The builds are `e2f92bd8` and `6c620895`, in three pairs with new searches, and they swapped cores. Their replies by words were equal.

| µs | Before | After |
|---|---|---|
| The mix: mean | 161; 160; 164 | **118; 123; 123** |
| Its p99 | 548; 552; 554 | 463; 476; 473 |
| A vector: mean | 308; 304; 307 | 208; 220; 211 |
| KB allocated | 53 | 31 |

**That is a quarter less, and the aim of half is missed.** It is still three to four times the roofline of a shard of that size.

## What gained nothing

- Reading postings without the checks of a `MemorySegment`: 93.0 against 93.3 µs. The checks show in a profile only because the cache misses fall on them.
- The JDK's usual inlining: 103 against 104.
- The plain ranking for words that one item in ten has. The general one's tiers of every word were as quick, or quicker.
- Smaller batches on one node, or none: 6,700 to 7,200 searches a second in all four settings.

## A bar that costs no round: not built

A perfect bar had saved 35% in an earlier trial. Every estimate must hold on all 128 shards at once, or the search needs another round, and one search in a hundred that does so sets the p99.

| Estimate | Why not, by arithmetic |
|---|---|
| A shard's own, from its codes and the spread of the boosts | To be wrong once in 100,000 it must go by its sixth best bound, which is no higher than the bar that its four hits give it anyway |
| The hub ranks its own shard while the search waits | Its best hit is too high for 7.5% of searches. Its second lets two hits of each shard pass |
| The hub remembers each search's bar | One of 30 hubs meets a word of rank 2,500 every ten minutes, and most pairs never again |
| The hub learns the lowest bar of the last 1,000 like searches | It is wrong once in 1,000 whatever the data. But it takes seven minutes to learn, and is so low that it may save a fifth |

## Slower than 0.6.0: the compiler

Three nodes took 1,255 µs for a search after two minutes flat out, where 0.6.0 took 831. The code was not the cause: it was not compiled yet.
The optimising compiler gave way while it got a quarter of a core, and otherwise stood behind HTTP and the query threads, which had been raised. It needs over 40 s of CPU, and until then HTTP and the loop cost about twice as much.

| One node and its load on two cores, beside 0.6.0, in the third minute | Searches a second; µs each | 0.6.0 |
|---|---|---|
| As it was | 1,682; 894 | 2,227; 461 |
| The compiler at -3 when there is no room | 2,059; 684 | 1,864; 619 |
| **And for its first 50 s, room means over half a core** | 1,830; 607 | 1,529; 721 |

Each row is one pair on a crowded machine. The last rule leaves a node alone that is up to two thirds busy. It was not run on three nodes, or on real machines.

## Against Solr

**The ratio is still 2.1 to 2.3, and 3 is missed.** Three runs gave 2.15, 2.12 and 2.26, all on busy hosts. By CPU for a search it is 2.4 to 2.6, since the node leaves a fifth of its cores idle.
Of 158 µs, ranking had 46%, HTTP 31% and the loop 19%. A third of the ranking is exact scores: the text repeats each line eight times, and every tie must be scored. Outside ranking, only the socket's write has more than 2.5%.

## What is left

- Two or three common words are a tenth of the searches, a fifth of the CPU and half of the slowest hundredth. They gained next to nothing.
- Decoding the search is 6% of the mix, and most of what it decodes is the same in every search.
- A segment could note which lengths its fields have, and so spare most searches the pass for whole fields. That would suit this workload better than real titles.
- Later pages, counts, phrases and `match: best` do not use the plain ranking.
