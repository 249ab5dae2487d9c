# Matching, boosts and pruning

This describes release 0.2.0. [Postings of our own](postings-of-our-own.md) and [the same scores through every node](scores-at-the-cut.md) replaced it.

## The problem

Viewers' queries have 1 to 3 words drawn by Zipf's law over four text fields, a filter that keeps a twentieth of the items,
and a boost from a quality score. The five commonest words are in nearly every item, so the mean cost is set by the few
queries that match most of the index. Prototype figures had shown that an unbounded boost turns off Lucene's top-k pruning
(4,200 to 13,200 µs for 1 to 3 words, against 790 to 1,440 µs with a boost of at most 2×).

So a boost is a factor with a known ceiling, and the request has to say where a field's share saturates. A match whose
words score below the tenth hit's score divided by that ceiling cannot win. One heap serves all of a node's shards.

All figures below are CPU time for one query on one thread, from `freshet bench-queries` with 500,000 items in 3 shards,
on a machine that other work kept at a load of 30 to 40 on 32 cores. Repeats differed by 30%, and a query there is mostly
cache misses. Only figures in one row were taken together.

## Two ways to match

**Lucene's boolean scorers** (`9611856`): a conjunction of per-word disjunctions, with the filter as a clause and
`setMinCompetitiveScore(threshold / ceiling)`.

**Bit sets first** (`c2b67a8`, kept): for each window of docs, intersect the conditions as bit sets, rarest first, through
Lucene's `intoBitSet`; leave out the postings of fields that cannot make a hit competitive on their own; then score only the
survivors, and stop scoring a doc once its own boost and the remaining ceilings cannot reach the threshold.

| Mean µs | Boolean scorers | Bit sets first |
|---|---|---|
| Filters tested doc by doc: two commonest words | 99,994 | 27,126 |
| The same: commonest word | 11,684 | 22,015 |
| The same: viewers' mix | 4,674 | 4,690 |
| Filters as bit sets that the index carries between views: viewers' mix, long run | 3,278 | 2,725 |
| The same, short run: one word | 2,187 | 4,109 |
| The same, short run: one word, no filter, no boost | 2,260 | 2,930 |
| With columns read in batches (`dc7e83b`), both run at the same time: viewers' mix | 2,324 | 1,728 |
| The same: one word | 2,589 | 1,992 |
| The same: two words | 2,310 | 1,861 |

The guess was a tenfold gain, from the first row. It was wrong: that row was slow because a filter that must be tested doc by
doc made the conjunction's skipping useless, and the index's filter cache cured it for both. What remains is about a quarter.
Bit sets were kept for that, because they do not fall off a cliff when a filter is new, and because one matcher then serves
ranking, sorting, counting and vector filters. The price was a common word with neither filter nor boost, where Lucene's
block-level score bounds did better than our one ceiling for each term, until the digests below.

## What the profile showed next

- A doc's boost is two dependent cache misses. Read one doc at a time they could not overlap; now 256 are read at once.
- A quarter of a query went to term dictionaries: 3 shards × 6 segments × 4 fields for each word, and again in every new view.
  Segments outlive views, so `SegmentCache` (`20c5506`) keeps each term's place, and the docs of a prefix, for each segment.
  The viewers' mix went from 3,556 to 2,408 µs, and a one-letter prefix from 33,671 to 9,319 µs (consecutive runs).
- Transparent huge pages for the heap: 2,744 against 2,246 µs, in one pair of runs.

## Digests of common words

The first comparison on a cluster gave 2,775 queries a second against OpenSearch's 2,065, short even of the required 1.5 times. On ten times more
data, a plain word took 21 ms. Scoring the fields in a better order gained nothing measurable (3,498 against 3,419 µs).

About 80 words cause nearly all the work, and their postings in a segment never change. So `CommonWord` (`52f43af`) keeps, for each segment, the docs that
have the word in any field, and one byte a doc that bounds its score. The bound is a share of the word's ceiling, which leaves out its rarity, and
uses average lengths rounded up; so it stays valid while the statistics move. Only docs whose bound times their boost reaches the threshold are scored.

| Mean µs, with another seed | 200,000 items, before | after | 2,000,000, before | after |
|---|---|---|---|---|
| Viewers' mix, long run | 579 | 777 | 4,111 | 3,111 |
| The commonest word | 1,394 | 889 | 17,126 | 3,846 |
| The two commonest | 4,152 | 971 | 28,589 | 7,095 |
| One word, no filter, no boost | 1,844 | 907 | 21,294 | 4,195 |

These columns were taken a quarter of an hour apart, with different loads on the machine and different segments, which is why the first cell rose. Run side by
side at 200,000 items, the mix went from 634 to 524 µs and the plain word from 1,501 to 939.

A profile of a real node also showed 40% of query time in the index's in-memory text, which a quiet shard never drained. With all of this, and only the shown groups read
for a hit (`e5a1332`), `bench --items 200000 --rate 0 --queries max --warm-up 60 --no-vectors --no-lookups` gave 5,606 queries a second on 4.4 of the 6 cores, in one run.
The long warm-up matters: 40 s into a run on busy cores, the JIT compiler still took 36% of a node.

## The same order on every replica

Any replica may answer any page, but Lucene's statistics count replaced docs, so they differ between replicas and after each
merge. A cursor holding only a score would skip or repeat items. Asking every shard for statistics first would add a round trip to
every query. Instead a node scores from a handful of numbers, returns them, and the cursor carries them to the next page.
Ties go to the id's hash, never to a doc number.

For the same reason completions and near spellings score a constant. Lucene's usual "50 most frequent expansions" would let
an item match on one replica and not on the next, which a viewer would see as a read going backwards.

## Checks and bugs

`AgainstBruteForceTest` works out each random request's meaning item by item, and walks every page through random gateways.
It found that the average field length was rounded on its way into Lucene's `CollectionStatistics`, which moved scores in
the fourth digit. Its first data set was smaller than one window, so it could not have seen a bug at a window's edge; it now
also runs on a shard of 20,000 items. Later it turned out that its text never left memory, so neither the cache nor the digests would have run;
it now forces segments, changes items between searches, and fails when the digests' bounds are made 15% too low.

`-word` was first meant to exclude a word. A title such as `gcc -O2` would then not have found itself, so exclusion became
the `without` key.

The promise check found that a cursor was refused once a second index was switched in. Its hash covered every setting of the searched
fields, whether or not the order depended on it. It also missed one that does: a sort field's change from `long` to `double`. A second
hash (`b32e3a6`) covers both cases, and the first is kept for release 0.1.0.

## Still slow

Facets and sorts on a keyword with many values took 3.4 s for a common word among 2 million items, [until they got a table](facets-and-slow-requests.md).
A search or a sort without words or a filter reads every item: 35 to 50 ms there. On small data, what is left of a word query is mostly opening postings in
each segment and field, so fewer segments would help most.
