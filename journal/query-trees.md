# Query trees, aggregations and OpenSearch's API

A team that tried to leave Elasticsearch could use Freshet's write path, but not its read path. Their clients got 404, there were no sums for a price slider,
no boolean queries over words, and "near me" found 9 of the nearest 20. This entry has the design that closed those gaps. A model wrote the code, the tests and this text.

## One engine, two doors

| Option | Why, or why not |
|---|---|
| Translate OpenSearch's JSON straight into the messages between nodes | Rejected. The door would have had its own copy of the checks of keys, the spelling of filters, admission, and the second reading after a switch of index. |
| Translate it into Freshet's own JSON | **Chosen.** `/es` then cannot show anything that `/v1/search` would not, and Freshet's own API had to gain every feature first. It costs a second parse, which no profile showed. |

The operators of `query_string` have many corners, such as `a AND b OR c` and a lone `-a`. Lucene's own two parsers read them, and call back for each leaf. That added `lucene-queryparser`.

## Trees

Each leaf of words is a `WordQuery` of its own, so stems, joined words, synonyms, the narrowing to fields and the caches were reused. Three things were new: patterns (in `LooseWord`), slop and an open last word (`NearPhrase`), and the combining of scores (`tree/Scorers`).
A tree of conditions and one leaf is put into the flat form (`Flattening`), and keeps its pruning. A search without the new keys takes the path that it took before.

Under a negation a leaf "possibly" matches wherever one of its fields is pending, as conditions already did.

## Aggregations

| Question | Options | Choice |
|---|---|---|
| How to sort matches into buckets within buckets | Lists of items for each bucket take 4 bytes a match and level, which is 28 MB for 7 million. Streaming with a number for each bucket takes heap only for buckets. | Streaming, over a bit set in the order of ordinals, so that columns are read in order. |
| A field with millions of values and something within | One pass would hold the inner results of all of them. | The first pass only counts. Later passes serve the buckets that will be sent. At the top, the facets' counter makes the first pass. |
| Exact counts over many nodes | Sending 1,000 buckets of every level always is exact more often, but 1,000 channels times 115 weeks passes any limit. | Send few. Each tally says the most that a bucket which was left out can have, which mostly proves the answer. Otherwise there is one more round. |
| Sums that do not depend on the order | Compensated sums still differ in their last bit. A full fixed-point accumulator is 544 bytes a bucket. | Digits of 32 bits in longs, made only for the places that some value reaches. |

## Points

A point is stored as canonical JSON text, so no format of rows, logs or backups changed. The index packs it into one existing number column, 32 bits each way, which is OpenSearch's precision.
Searches keep [an index of them](points.md) in their cache.

## Against a real OpenSearch 3.5.0

The 147 acceptance cases agreed on the first run. Then about 9,000 random requests over 6,000 items with children and two collections showed these differences, all now mended:

- After `match_bool_prefix`, a trailing space ends the word. After `match_phrase_prefix` it does not.
- The texts of children are one string with breaks, so their fragments ran into one another.
- `extended_bounds` are rounded before a histogram's `offset` is added.
- `minimum_should_match` applies to a query string of only negations, but not to such a `bool`.
- A fraction as `missing` or `include` of a long was cut off silently. It is now refused.

These differences are left, since OpenSearch contradicts itself there or loses digits. It shifts a number in `date_range` by the `time_zone`, though not in a `range` query. It rounds a `missing` above 2^53.
It compares a `range` aggregation of such longs exactly at the top level and as doubles below. A case-insensitive `term` for the empty keyword finds nothing there.
`missing` on a field that one of several collections lacks is refused here.

`AgainstOpenSearchTest` has a second generator, of which 3,000 requests agreed. It keeps the digests of 600 of OpenSearch's answers, and says how to ask a live server.

Relevance on WANDS, as nDCG@10 of `multi_match` over name^3, class^2 and description, with 480 queries:

| Type | Freshet, standard | OpenSearch, standard | Freshet, english | OpenSearch, english |
|---|---|---|---|---|
| `best_fields`, the default | 0.690 | 0.672 | 0.718 | 0.708 |
| `most_fields` | 0.718 | 0.703 | 0.756 | 0.757 |
| `cross_fields` | 0.718 | 0.724 | 0.754 | 0.742 |

`cross_fields` adds up a word's fields here, where OpenSearch takes the best one.

## CPU

One node of each engine held a million generated videos in two shards, with 2 GiB of heap, and took 200 changes of counters a second. The figures are the process's milliseconds of CPU for each request, the changes included.
Each run sent both engines the same 60 new requests, one at a time, and their totals agreed. OpenSearch's request cache was off. The machine was heavily overloaded, so only the ratios within a run mean much.

| Request | First version, one run | Later, three runs | OpenSearch in those runs | Ratio |
|---|---|---|---|---|
| Searchkit's first page: two facets, a slider, no words | 48 | 26, 21, 21 | 199, 171, 144 | 0.12 to 0.14 |
| The same with one to three words, with typos, prefix and phrase | 110 | 31, 35, 27 | 72, 117, 87 | 0.30 to 0.44 |
| That with a category and a range | 36 | 20, 23, 20 | 65, 54, 52 | 0.31 to 0.42 |
| A dashboard: sums by month in a time zone, and means and histograms by category, of about 700,000 matches | 151 | 78, 71, 71 | 136, 136, 138 | 0.51 to 0.57 |
| The dashboard after the last change below | | 84, 69, 75 | 190, 165, 162 | 0.42 to 0.46 |
| A bare `multi_match` with its count | 19 | 4.0, 3.0, 3.5 | 3.5, 3.3, 3.7 | 0.9 to 1.1 |
| Within 50 km, the nearest first | 32 | 17, 16, 15 | 3.5, 3.0, 4.2 | 3.6 to 5.3 |

The changes were made in three batches, so each one's gain is known only as its share of the profile before it:

| Change | Its share before |
|---|---|
| A leaf of "any of these words" is bounded from its lists alone, without first asking which docs match | 35% of the page with words, and 44% of `multi_match` |
| A union's listed parts are kept as they are, and only its other docs get the costly tests (`DocSet.subset`) | 21% and 26% |
| Blocks of 64 docs are bounded through the whole tree | Not seen apart |
| A filter is evaluated once for the hits, the count and the aggregations | 13% of the dashboard, and 46% of the radius |
| Keys that lie close together find their buckets in an array, and periods are numbered from 0 for that | 30% of the first page, and 20% of the dashboard |
| The last change: buckets are found, and doubles added, in loops without calls | 27% of the dashboard. Freshet's own figure did not fall, while OpenSearch's rose with the machine's load, so this gain is not proven. |

A wrong guess: the hash table of buckets seemed slow for its collisions, but making it four times emptier gained nothing.
The radius loses because every item is tested, where OpenSearch has a tree of points. [An index](points.md) has since mended that.

## A second look

About 690 requests of unusual shapes went to both engines, over awkward values such as empty texts, the poles and times before 1970. Three silent differences were mended: a number in `date_range` ignored its `format`, weeks in a format began on Sunday, and an excluded `*.lat` was shown. A pattern in `_index` now works too.
Others are left, where OpenSearch's answer is the odd one. It tells -0.0 from 0.0, finds nothing for an empty wildcard or for `lte: -1` on a date, and drops the 180th meridian from a box that starts there. Its count for `exists` leaves out empty texts, which its `must_not` takes to exist.
`bread's` and `bread_rye` are split by Freshet's rules, and a phrase is marked as one piece.

The refined page of the first round was one search, but Searchkit sends three. Timed so by `testbed/pages/compare`, it took 0.52 to 0.61 of OpenSearch's CPU. Three changes followed together, with these shares of the ranking's profile before:

| Change | Its share before |
|---|---|
| A union's lists are read as bits even beside a range that must be tested. Before, one such range made every doc ask each word by itself. | 32% |
| A slider's two filters become one range, which halves the passes over its column | 26% for both |
| The automaton of a typo is declared finite, so Lucene seeks no common ending | 5% |

[The manual](../docs/reference/performance.md#results-pages-against-opensearch) has the figures.

## What comes next

- Aggregations over the numbers of children read records. The index has their distinct values as keywords, which would serve buckets, though not sums.
- The rehearsal at a node's start sends no tree and no aggregation, so the first ones run cold.
- A dashboard spends a third of its time reading columns one value at a time, and a fifth on its filter. Decoding whole stretches is the way to a quarter of OpenSearch's CPU.
- A sort across collections by a field that one lacks is refused, even with `unmapped_type`. With `track_scores` and a sort, `max_score` is null.
- Nothing here has run on a fleet of real machines.
- `explain` does not go with a tree.

Traps: a `Matcher` uses its thread's batch, so none may run inside another's collector. Nodes decode messages only 100 deep, which is why trees are limited to 32 levels.
Every new key of a request must call `TreeParser.noteNew`, or a node of 0.6.0 would ignore it silently. A tally must merge without its search, since relays do not read that.
