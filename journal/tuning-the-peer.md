# How OpenSearch is tuned and measured

A ratio against a badly set up peer is worth nothing, and it is easy to set one up badly without noticing. This
is what was tried to make OpenSearch 3.5.0 fast, and where the measurement itself was unfair to it.

All figures are single runs on a shared 32-core machine whose other cores were busy. Repeats differed by up to
30%, so only large differences were acted on. The alternatives are switches in commit 5be587a.

## The rule: every doubt goes to the peer

- Freshet's rate counts only while its worst source is fresh within 1 s. OpenSearch cannot meet that at any
  rate that we tried, so holding it to the limit would give a ratio of infinity. Its figure is whatever it
  acknowledges when driven flat out, however stale its searches are by then. It serves no probes meanwhile.
- Each measure takes the better of document and segment replication, though no one cluster has both.
- It gets a merge policy for writes while writes are measured, and one for reads before queries are.
- Its backward reads are counted, and do not fail its run. It makes no such promise.
- Its boost is a `rank_feature`, which adds where Freshet's multiplies. That is the form that it can prune.

## Writes

Three nodes of two cores, three copies, 200,000 items, the mix flat out, in this order on one cluster:

| Replication | Shards | Batches in flight | Changes/s |
|---|---|---|---|
| document | 3 | 12 | 3,199, then 4,700 on a second index |
| document | 6 | 12 | 5,198 |
| document, embedding as JSON numbers | 3 | 12 | 5,798 |
| document | 3 | 6 | 5,898 |
| segment | 3 | 12 | 10,499 |
| segment | 6 | 12 | 8,400 |
| segment | 6 | 6 | 7,898 |

The document rows rise in the order in which they ran, whatever was changed: they show the JVM warming up, and
nothing else. So the embedding was tried again on one warm node, alternately. As JSON numbers it gave 3,998 and
4,714 changes/s; packed in base64, 5,141 and 5,712. A scripted update parses and rewrites the whole document,
and 128 numbers are most of it. The peer gets the packed form, while Freshet is still sent numbers.

Segment replication doubles the rate, as only the primary indexes. It is the figure to beat, with one shard a
node. The earlier prototype had found a gain of only a half, and put the peer at 5,000 changes/s.

## Queries

The first run answered 100 queries/s, and 1,000 a minute and a half later. The guess was the JIT compiler alone.
That was a part of it, but thread dumps of a node that had levelled off near 280 showed two more causes: the merge
policy for writes had left 20 segments a shard, and task resource tracking read thread CPU times in every
search. With tracking, search backpressure and concurrent segment search off, and the segments merged, the same
node answered about 880. These were changed together, so their shares are unknown.

On one warm node with 100,000 items, two or three alternating rounds each:

| Query | Queries/s |
|---|---|
| `cross_fields`, `rank_feature`, whole `_source` (kept) | 1,247 and 1,044 |
| `combined_fields` | 1,025, 997 and 1,080 |
| `function_score` in place of `rank_feature` | 1,020, 1,055 and 1,037 |
| `_source` cut down to the catalog group | 893, 921 and 846 |

Returning less is slower, because the source must then be parsed. So the peer returns whole documents.

## Where the benchmark was unfair

1. **Warm-up by the clock.** Ten seconds would have understated its queries tenfold. Queries now warm up until
   two slices in a row bring no gain, and the peer gets more compiler threads and a longer churn than Freshet.
2. **Warm-up that ended on silence.** The same rule was first used for writes. A cold OpenSearch answered no
   batch in the first 12 s, and two slices of zero counted as steady.
3. **Counting at the acknowledgement.** With 24,000 changes in flight the peer has several seconds of work under
   way, and what it had done of that when the window closed was lost. A batch now counts by the share of its
   flight that lay inside the window.

4. **The quick run.** Over five minutes on a warm cluster, segment replication took about 16,000 changes/s, half as much
   again as in any table above. Quick runs, after a churn of 60 s, gave it 13,095 and 8,888. Its shortest churn is now
   120 s. On the machine of the first run that gave 13,351, so warm-up is not the whole gap. Only the long runs are published.

## Not tried

A refresh interval above 1 s (it would give up on freshness altogether), merging changes to one item in the
client, a native script plugin, and the gRPC transport. Each might raise the peer's write rate.
