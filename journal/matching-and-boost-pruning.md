# Matching, boosts and pruning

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
ranking, sorting, counting and vector filters. The price is a common word with neither filter nor boost, where Lucene's
block-level score bounds do better than our one ceiling for each term.

## What the profile showed next

- A doc's boost is two dependent cache misses. Read one doc at a time they could not overlap; now 256 are read at once.
- A quarter of a query went to term dictionaries: 3 shards × 6 segments × 4 fields for each word, and again in every new view.
  Segments outlive views, so `SegmentCache` (`20c5506`) keeps each term's place, and the docs of a prefix, for each segment.
  The viewers' mix went from 3,556 to 2,408 µs, and a one-letter prefix from 33,671 to 9,319 µs (consecutive runs).
- Transparent huge pages for the heap: 2,744 against 2,246 µs, in one pair of runs.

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
also runs on a shard of 20,000 items.

`-word` was first meant to exclude a word. A title such as `gcc -O2` would then not have found itself, so exclusion became
the `without` key.

## Still slow

Facets and sorts on a keyword with many values read each match's record, at 2 to 3 µs a match: 0.3 to 1 s for a common word.
