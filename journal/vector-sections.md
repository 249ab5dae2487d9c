# A filtered vector search on a dense shard

## The problem

At 6 million items a viewer's vector search took 2 ms, against 0.45 ms for words, so a tenth of the searches were half of the ranking. A topic then has
7,000 vectors, of which the filter accepts 350, and the search asked the filter last, after the sketches and the codes. On a full machine the records are
not cached either, and each exact cosine read two or three of their pages, one record after the other.

## The bound

By arithmetic, a search that knew the accepted slots would read 350 sketches, about 100 codes of three lines, and 13 records: about 1,000 cache lines at
random, and 100 KB of centres in order. That is 25 µs if the misses overlap. Without topics no cluster can be skipped, and it must read every accepted
sketch: 50,000 for each million items, or 0.75 ms at 15 ns. So no scan of sketches brings noise within twice a word search.

## Results

Mean µs of CPU for ranking alone, on one thread, while the index changes. The shard had 3 million items in 430 topics, so that a topic is as large as at
7 million. The machine's load was 70 to 125 on 32 cores, and the same word search took from 150 to 450 µs, so **only the ratios mean much**. Each is one short run.

| | Vector | Words, in the same run | Ratio |
|---|---|---|---|
| Before, with parsing and ten records in both | 1,668 | 405 | 4.1 |
| Sections | 394 (p99 6,743) | 150 | 2.6 |
| And a margin for usual targets | 273 (p99 460) | 153 | 1.8 |
| And centres listed once for all runs, and the sweep | 314 | 190 | 1.7 |
| The same, with parsing and ten records in both | 546 | 520 | 1.05 |

| Noise, 1 million items | Vector | Words | Recall@20 |
|---|---|---|---|
| Before, with parsing and records | 17,295 | 271 | 0.989 |
| Sections | 8,753 | 149 | 0.988 |
| And the sweep | 4,552 | 165 | 0.988 |

So data with topics meets the aim of twice, at a recall@20 of 0.993, and is ten times its bound. **Noise misses the aim by far.** No shard of 7 million was timed.

**Sections.** Each run has seven bits a slot on the heap: six for its item's value in the keyword that orders the text, and one for a stray. Six operations
test 64 slots. An item that changes its value becomes a stray, and a bit is never cleared, so old views stay exact without a copy. The writer fills them
131,000 slots at a time, and only once searches filter on the field, so a load pays nothing.

| Other ways | Why not |
|---|---|
| Each cached filter's bits in the order of the slots | It would serve numbers too, but takes a pass over the run for each filter, and 0.9 MB each. Not built |
| Sort each cluster by section in the file | Reads would be in order. But a cluster is sorted by closeness, so that a search can leave it early, and on noise it has only about 12 slots a section. Not built |
| Score by the codes, and read no record | Scores would no longer be exact, and near duplicates would lose their order. Not built |

**The margin.** A target counted as unlike the stored vectors if it fitted worse than 63 in 64 of them, and then skipped no cluster. So one ordinary search in 64
scanned everything, which was a third of the mean. An earlier entry had blamed that tail on narrow filters. A target now needs only 0.9 of that fit.

**The sweep.** On noise a search visited 8,000 clusters, best first, with three reads each that waited for one another: about 1 µs for 6 slots. The cost model had put a visit at
32 slots. Where visits cost more than all slots do, the search now goes through the run in order.

**Cold records.** The likely neighbours' pages are asked of the kernel together, and so are a page's hits. A large value lies either apart or in the packed record, so a
cosine now reads one entry, and no amendment. A page costs 9 µs in a batch and 43 alone, by an earlier trial. The gain here was not timed.

## Other kinds

| At 3 million items | Before | After | What changed |
|---|---|---|---|
| Words with a vector, with sections on both sides | 42,800 | 8,500 | It compared every code, so that pages fit together. Now it trusts a sketch to five deviations, and skips a cluster only by the triangle inequality |
| `match: best`, four words | 8,236 | 4,775 | After the tiers, docs that meet too few clauses, or only light ones, are ruled out as bits |
| `match: any`, three words | 1,061 | 839 | The same. Plain words took 209 and 279 in those two runs |

Not mended: a first one-letter prefix within one field takes 420 ms, and a first common word there up to 60 ms, since all their postings are cut down and cached whatever the filter. A facet on tags
takes 57 ms, and a sort by a keyword 4.5 ms at the median. Sorting everything takes 0.5 ms, a facet on the category 1.9 ms, and a page of 1,000 takes 3.3 ms.
