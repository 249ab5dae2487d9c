# Ranking on a replica of a fleet

## The problem

On a fleet every search visits 32 shards of 1.56 million items, and asks each for five hits. Query threads took about 0.5 ms a shard, and were the
fleet's largest cost. `bench-queries` timed something else: a whole page, with parsing and records, flat out, and without a node's JVM options. It now has `--nodes 32 --rate 1667`.

All figures are µs of CPU on one thread. Other work kept the machine at a load of 20 to 80 on 32 cores, so nearly every first read of a cache line went to memory, at about
15 ns when misses overlap. **The cost of a search is the number of lines that it touches.** Only runs made side by side can be compared.

A count by class showed where they were. One word among the five commonest was 5% of the searches and a fifth of the CPU. A list of 20,000 entries took 12 ns an entry, most of it in
testing the category's bits, which rejected 19 of 20. And a search for a rare word took 110 µs, in dictionaries, ten exact scores and making objects.

## Results

`--nodes 32 --rate 1667 --bulk-rows 50 --seconds 10`, with 25 views and 2,500 changes a second. The builds ran side by side three times, and swapped cores. Both indexes had one large segment and up to five small ones.

| | Before (`29545bf`), mean | After (`f2ce73c`) | Before, p99 | After |
|---|---|---|---|---|
| The whole mix | 357; 313; 332 | 126; 124; 118 | 1,665; 1,469; 1,584 | 506; 508; 460 |
| Words | 335; 307; 338 | 99; 102; 105 | 1,519; 1,547; 1,665 | 356; 371; 378 |
| Vectors | 441; 432; 427 | 216; 239; 250 | 3,161; 3,251; 3,321 | 511; 579; 575 |

Straight after a load a shard has five large segments. The mix then took 378 and 443 before, and 195 after, in single runs at different times. Each large segment costs about 18 µs.
Opening a view was about 1% of the searches' CPU, and was left alone.

## Each change by itself

One pair of runs each, for the whole mix unless a line says otherwise.

| Change | Before | After |
|---|---|---|
| Tiers (`d69232f`), with the floor for vectors, which is 18 of the difference | 360 | 252 |
| The same, one of the five commonest words | 1,301 | 297 |
| Sections (`32ae30a`), with one large segment; with five | 175; 263 | 122; 195 |
| Contenders from a heap, and an interpolated first seek (`40158a3`) | 157 | 158: **no gain that shows** |
| A whole field bounded by the doc's layout (`4b3e802`): the two commonest words | 550 | 210 to 230 |
| Comparing eight codes at once, to thin a window's bits | | No gain, so not kept |

**Tiers.** A word with 4,096 postings has its best fifth stored again, in lists by falling code. A search reads the tier that lowers its bound most for its length, of whichever word.
It stops when the words' remaining ceilings cannot reach the page. If the tiers that are left cannot get there, it makes the whole pass, and rules out the docs that it has seen by their codes.
Tiers do little for two or three words of like weight, whose sum has no short head. They add about 6% to a segment.

**Sections.** A drain or merge of 32,768 docs or more orders them by one keyword field, so a filter on it empties most windows of 16,384 docs. The filter's bit set stays the only truth: a search skips a window because
that set has no doc there. An item that changes its keyword is a *stray*, and windows with up to 16 strays are searched from those. So no answer depends on the order, and replicas may differ in it.

Nobody configures the field. It is the one whose common values divide a sample most finely, among those that searches filter on, or among all until they do. A workload whose filters are on numbers, or on a keyword with thousands of values, gains nothing.

| Other ways | Why not |
|---|---|
| Cache each word's postings cut down to each filter | By arithmetic 70 to 140 MB of heap a shard, and stale at any change of a filter's bits. Not built |
| Segments of their own for each category | Twenty times the dictionaries for a search without that filter. Not built |

Writing pays. For a load of 1.56 million items and twice as many changes, drains took 8.0 s without sections and 10.7 s with them, and merges 15.9 and 17.4 s. That is 2 µs for each drained doc.
The guess was 1, and the first version took 4.4, since it fetched an overlay's postings one at a time in their new order. If the chosen field changes, the next large merge moves the filters' bits doc by doc on the
writer's thread. That is 0.4 s by estimate, and was not timed.

## A floor for vectors

A topic has 1,560 vectors in a shard, and the narrowest filter accepts five. In 3% of searches fewer than the wanted four were near, and the shard then scanned everything for strangers that no page would show.

Now a node works out how many of its vectors, accepted or not, are likely to be nearer than the merged page's last hit: 18 under a filter of 1 in 20. It ignores all beyond those, and reports that cosine, its *floor*. The gateway asks again any node
whose floor is above the page's end. So the floor costs no recall, and a shard reads about one record, by arithmetic, where it read three or more. On the fleet those reads had been 15% of the query threads' samples, in waits for the disk.

Of the true neighbours above the floor, 0.98 to 0.99 were found. On four real nodes under load the merged recall@20 was 1.000 over 300 searches. A filter that rejects just the near vectors now costs a second round. How often one happens on the fleet was not counted.

Trusting sketches to 1.2 deviations in place of 1.75 gave a recall of 0.973 on the benchmark, but 0.936 on tight clusters, so it was dropped.

**A node that holds all shards gains nothing.** At 2 million items it took 1,593 to 1,680 against 3,881 to 4,883 for 0.2.0, with a p99 of 7 to 8 ms. The goal of a tenth is missed. The profile is flat: codes a fifth, the filter a seventh, records a seventh.

## Repeated searches: always rank

| Side | Commit |
|---|---|
| Remember the last hit's score in a table of 2 MB, and start the same search from 96% of it. A page that does not fill is ranked again, so it is exact at the cut | `28ec4b7` |
| **Always rank** | `3f89f14`, kept |

Both ran in one process, taking turns, each with 1,667 searches a second of the workload's own mix, for five minutes. The figures are for scored word searches.

| After | Repeats | Always rank | Remembered bar |
|---|---|---|---|
| 30 s | 12% | 103.5 | 106.3 |
| 2.5 minutes | 18% | 131.8 | 135.0 |
| 5 minutes | 22% | 144.4 | 147.0 |

The bar lost 2% in all ten periods, which is what hashing the search costs. It gained nothing even when every search was a repeat: 101 against 103, and 79 against 73. The searches that repeat are single common words, and their first tier
sets the bar at once. The brute-force test checked it under churn, and failed when the second ranking was taken out.

Keeping the list itself, and testing only the changed items, was not built. One word of rank r comes again every r / 1.3 seconds, in which a shard changes 3,750 items a second. Looking at a few thousand changes costs as much as ranking does now.

## Prefixes and facets

Three runs side by side at 2 million items in three shards, on two cores each. They warmed up for only 6 s a kind, which may have cost 0.2.0 more.

| | 0.2.0 | Now |
|---|---|---|
| A prefix of one letter | 5,391; 5,727; 4,628 | 1,482; 2,401; 1,940 |
| A facet on tags | 55,257; 67,839; 62,901 | 33,902; 36,305; 37,214 |

A prefix's merged postings took a byte for every doc, so by arithmetic the first letters did not all fit the cache. Codes for only the docs that have it took 5,460 to 3,920 (`23b3e29`), and tiers to 2,190 (`6b9194d`). What is left is mostly the overlay, which no cache holds.
A facet with over one match in 32 items now passes over the keywords' docs in order, where it went from each match to its doc (`1849644`, `30c3e7c`). The first one after a large merge still takes a second.

## Wrong guesses, and what is left

- That two common words were slow for their many matches. Three quarters of it was the pass for whole fields: 5,800 creators have just those two words as their name, and each was scored as if it might be a title.
- That a p99 of 9.5 ms was in ranking. It struck any search, and went when the heap was touched beforehand. On these virtual machines the first touch of a huge page costs 9 ms.
- **Real text gained little.** On 500,000 items from Debian's package list, as one node, viewers' words went from 189 to 173, and two words from 149 to 169. A sort by keyword **rose** from 959 to 1,441, and taking its sample another way did not clearly help.
  A one-letter prefix took 3.6 ms before and after, with half of it in finding which completion a doc has. That was before the last two changes to prefixes.
- A search for a rare word still takes 60 to 80 µs, spread over six dictionaries, exact scores and the objects made for each segment. Every read of a column also reads the item's stamp, which a mark for each page could spare.
