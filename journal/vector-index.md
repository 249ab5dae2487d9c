# The vector index

## The problem

One change in 25 is a vector of 128 dimensions, and a change may cost about 50 µs on the whole cluster. With three search copies,
that leaves a vector write a few tens of microseconds at most. Views must be exact, and open every 25 ms. Most queries have a
filter. Recall@20 must stay at 0.9 under churn. A prototype with the vector in the Lucene document cost 1,100 to 1,800 µs a
write, nine tenths of it in graph merges.

## Options

**Lucene's HNSW**, with default settings, a flush every 4,000 writes, and 100 candidates for 20 results.

**A log of quantized vectors** (kept). A write rotates the vector, rounds it to bytes and appends it; the slot that it replaces
gets the number of the next view. A search reads one bit a dimension of every slot, which gives an estimate and the deviation of
its error, as in RaBitQ. Slots whose estimate plus 1.5 deviations reaches the present twentieth best are compared by their
bytes, and the few that the bytes cannot settle by their exact values, from the record store.

A throwaway program wrote 100,000 vectors, replaced 50,000 at random, and compared 60 queries with brute force. "Clustered"
has 1,000 topics; "unstructured" is Gaussian noise. Times are one thread's CPU on a heavily shared machine, with no read of exact values.

| | HNSW, clustered | Log, clustered | HNSW, unstructured | Log, unstructured |
|---|---|---|---|---|
| A write, µs | 1,552 | 5.9 | 2,331 | 4.2 |
| Recall@20 | 1.000 | 1.000 | 0.487 | 0.969 |
| A query, µs | 3,949 | 1,769 | 4,902 | 2,234 |
| Recall@20, a filter keeping 1 in 20 | 1.000 | 0.981 | 1.000 | 0.963 |
| That query, µs | 6,784 | 3,207 | 7,445 | 3,561 |

HNSW alone would take 62 µs of each change on each copy. It was not tuned, and its queries ran over many small segments; a
merged graph answers faster, but merging is what costs. With 1,000,000 vectors the log kept its recall (0.997 and 0.996
clustered, 0.969 and 0.971 unstructured), and a query took 8 to 11 ms clustered and 22 to 26 ms unstructured.

## The price

A query is linear in the vectors that a node holds, and bound by memory traffic: about 30 bytes a slot. Projected from the figures
above, one vector query over 50 million items costs 0.4 to 0.6 s of CPU across the cluster, so 200 a second would take about half
of 200 cores. That is why the log is now [merged into clusters](vector-clusters.md). This entry describes the index as it was in 0.1.0 (`168318c`).

The log is on the heap: 174 bytes a slot at 128 dimensions, and up to three slots in ten may be dead.

## Details that mattered

- Signs say nothing about data whose components are all positive, or mostly zero. So the bits describe the distance from each block's
  mean, after a fixed random rotation. `VectorIndexTest` holds seven shapes of data to a recall of 0.95.
- The first version (`9611856`) evaluated the filter on every item before it scanned: 19,495 µs with a filter against 4,025 without,
  at 500,000 items. Now the filter sees only the slots with the highest bounds, band by band (`c2b67a8`).
- That made a new worst case. When a filter leaves fewer true neighbours than are asked for, the threshold stays low and the bands widen
  to the whole log. Past a sixteenth of it, the filter is again evaluated once for all items (`20c5506`). The gain was small: a hybrid
  query, which asks for 100 neighbours, went from 24,145 to 19,900 µs.
- The brute-force test at first demanded the exact 20 nearest on a shard large enough for the one-bit step, and other seeds failed it. That step is
  approximate by design, so there the test now demands a recall of 0.98, and of each hit the filter, the order and the exact score.
- A checkpoint writes each full block once, and its live slots as bits. The one-bit codes are computed again at start.
