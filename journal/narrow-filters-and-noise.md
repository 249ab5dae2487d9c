# Vector searches under narrow filters, and among vectors without topics

## A narrow filter

On 24 dense machines, vector searches took 18 to 24% of a node's CPU, and words 8 to 10%. So a vector seemed to cost over 20 word searches, where `bench-queries` said 2.3.
We first blamed cold caches. But the profile was full of the log's codes and of sections' bits, which a viewer's search hardly reads.

The searches were the freshness probes'. They filter on a category of about 3,300 items, of which 256 have a vector. The new kind `vector-rare` does the same, and had the same profile. Any narrow filter of a user's would have.

The plan priced listing a filter's items by the size of the shard, since it used a bit for each item. It priced passing over other sections' slots at nothing. So it visited every cluster.
A few accepted items are now only listed, and both prices are mended (`1b3d6f2a`). On real machines with that change, the scan of vectors fell from 17 to 22% of a node's CPU to 3.3%, in one node's profile.

## No topics

With 1 million random vectors, a filter leaves 50,000, and no cluster can be skipped. Reading their 16 bytes of signs takes 80 µs at 10 GB/s, and 570 µs at 7.1 million items. A word search takes about 120 and 190.
**So no scan of one bit a dimension comes within twice a word search at full size.**

Mean µs, each from one run at a load of 120 to 240, so the ratios mean more than the times:

| Step | Vector | Words in that run | Recall@20 |
|---|---|---|---|
| Copies of the runs' own sketches, each around its centre | 4,099 | 341 | 0.987 |
| Copies around the origin, so that a sweep needs no centre and is vectorized; only the best codes are compared before its end | 2,176; 2,195 | 222; 356 | 0.983; 0.989 |
| Copies are taken before the filter's items are listed | 2,380 | 185 | 0.983 |
| A second bit for hopeful slots, and copies of the sorted log | 1,234 | 163 | 0.994 |

We had thought that the sweep was the cost. After the second row it was a tenth. One bit left 3,400 codes to read at random, and the log's 5,000 slots still needed nearly every centre.
The second bit makes a copy 40 bytes a vector in place of 22, so a heap of 2 GB has it only up to about 4 million vectors. Before, copies took 30 bytes and ended at about 5.5 million.

Trusting a sketch to 1.5 deviations in place of 1.75 would save a third of the codes, for a recall of about 0.965, by arithmetic. That is too near the promise, and was not tried.

Words with a vector may skip a cluster only by the triangle inequality, and so visited a third of them. They now sweep the copies too. So do searches without a filter.

## Before and after

Mean µs in `bench-queries`, with the same run's viewers' words in brackets. The load was 200 to 290 on 32 cores, and **the two builds were not alternated**, since they could not share their files.

| | `0827245c`, two runs | `03df6968`, one longer run |
|---|---|---|
| A rare category, 7.1 million items | 8,808 (496); 20,154 (1,065) | 545 (745) |
| Words with a vector, the same | 15,877; 25,118 | 8,601 |
| No topics, 1 million | 2,415 (121); 2,887 (189) | 1,661 (219) |
| The same without a filter | 12,297; 14,524 | 8,180 |
| The same with words | 10,509; 11,498 | 7,167 |
| 47,000 items, as one of 128 nodes | 400 (306); 286 (381), probably before they were compiled | 111 (53) |

The small shard has not gained: [an earlier entry](cost-of-ranking.md#vectors) had 118. Recall@20 without topics was 0.989 before, and 0.995 after.
Copies pay only after some hundred searches. Two starved runs of the new build, with 70 to 380 timed searches of each kind, showed no gain in µs.

## Records

A hit's score is the exact cosine, so a page of ten reads at least ten records, also if it asks only for ids. On a real dense node those reads were two fifths of a vector search.
With them a vector cost 3.4 to 3.9 word searches there, and its scan alone 1.8. **So twice is missed, on both kinds of data.**

| Way to read fewer | Why it was not built |
|---|---|
| Score by the codes | Scores would be off by up to 0.003, and the promise would go |
| Nodes reply with bounds, and the gateway asks the page's shards for exact scores | Of 128 shards, each reads about three records, so it would save nearly 400 reads a search. By arithmetic that is 1 ms of the mix's 72, for one more round trip. With eight shards the messages cost more than the reads |
| A floor from all sections' near slots | Scanning a topic's 7,000 sketches costs as much as the three reads |
