# Vector clusters

## The problem

The [log of quantized vectors](vector-index.md) read every vector of a node for each query, and kept them all on the heap. At
a million items a viewer's vector query took 10 ms against 1.3 ms for words, so a tenth of the queries took about half of the
CPU. The log's 217 bytes an item were nearly half of the index's heap. A vector change had to stay cheap, which rules out a graph.

## Both sides

**The scan** is release 0.1.0 (`168318c`). **Clusters** (`c2130eb`, `c1e6d06`, kept) merge the log in the background into a mapped
file, sorted by k-means with 4√n centres. A search skips far clusters, and with a narrow filter goes from the accepted items to their slots.

A throwaway program wrote n vectors, replaced half as many, and compared 100 queries for 20 neighbours with brute force. Each row's two
sides ran at the same time on a busy machine, once. Times are one thread's CPU in ms, without exact values and with filters ready made.
Each cell is scan → clusters.

| Data | No filter | Filter keeps 1 in 20 | 1 in 300 | Lowest recall of the three |
|---|---|---|---|---|
| 1,000,000 × 128, in 1,000 topics, as Quillmarket's | 5.8 → 0.66 | 7.7 → 0.49 | 17 → 0.45 | 0.988 → 0.993 |
| The same in 20,000 topics, five to a cluster | 6.6 → 5.5 | 18 → 7.9 | 12 → 0.58 | 0.973 → 0.982 |
| The same with no topics | 11 → **15** | 18 → 9.3 | 12 → 0.51 | 0.966 → 0.975 |
| 119,000 × 384: packages' one-line descriptions, embedded by all-MiniLM-L6-v2 | 8.6 → 3.2 | 4.5 → 2.0 | 5.2 → 0.35 | 0.991 → 0.988 |
| The same, queried with Debian's descriptions | 4.4 → 2.1 | 3.5 → 1.3 | 4.4 → 0.21 | 0.990 → 0.986 |
| 60,000 × 784: Fashion-MNIST's pixels | 4.7 → 1.4 | 4.7 → 0.89 | 5.6 → 0.35 | 0.999 → 0.999 |

The rule below was chosen on the first and third kinds of data, and on half of the fourth. The others were first run afterwards.

**The tenfold gain belongs to data with distinct topics, or to narrow filters.** Real embeddings gain two to five times, and noise
loses a third. In return a write costs 17 µs where it cost 4, of which 13 are on the merging thread: about 1.6 µs more for the average
change on three copies. The heap was 34 bytes an item against 217, with a part of the log unmerged.

Whole queries in `bench-queries` gain less, since filters, records and parsing stay. At 500,000 items, side by side, a viewer's vector
query went from 5.9 to 1.2 ms, and one with words too from 14 to 5.8 ms. Its recall@20 is 0.998. The rest of its profile is flat:
the filter 28%, the centres 16%.

## Which clusters to skip

A fixed number of clusters to visit was not tried. It has no answer to data without topics, or to a filter that rejects the near ones.

The first rule skipped a cluster if reaching the threshold needed a thin triangle between target, centre and member. It worked on
synthetic topics. On real embeddings it still read 89% of the vectors, since there a true neighbour is hardly nearer than a centre.

The kept rule turns the question round. If a vector has cosine t with the target and a with its centre, the target has about t × a
with that centre. Training measures by how much true neighbours fall short of this, in a sample, and takes the 95th percentile, or
two deviations of a random target if that is more. In three dimensions the rule becomes the triangle inequality, and on noise it skips
almost nothing. On the real embeddings it reads 65%, at a recall of 0.99. A bolder rule would be faster there; recall was put first.
This one leeway [failed under some filters](bugs/filter-cuts-vector-recall.md), and was replaced.

Members are sorted with the farthest from the centre first. So a stray vector makes a search read eight slots, not its whole
cluster, and a poor clustering costs time only. That allows a cheap assignment: 128 signs against each centre, and 12 exact comparisons.

## Details that mattered

- An item's column holds the position at which its vector was written, not its slot. So taking in a merge writes nothing, and views are
  exact through the columns' undo log.
- The log is not saved. A start takes its vectors from the records, and the upgrade from 0.1.0 is the same step for all of them.
- Most of a scan's time was not counting bits but waiting for the codes of hopeful slots. They are now fetched 32 at a time.
- Going from accepted items to slots was guessed to cost 10 scanned slots an item, and cost more. A query for 100 neighbours under
  a filter of 1 in 20 took 17 ms at a million items. Scanning with the filter's bits at hand took 13.

## Left

[A later entry](vector-funnel.md) sorts the log too, and asks each node of a large cluster for fewer neighbours.
Widths are still rounded up to a power of two, which wastes a third more at 384 or 768 dimensions.
