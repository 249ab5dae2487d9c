# A second stage, boosted vectors and traces

## The problem

A results page had one ranking, from a fixed set of boosts. A vector search refused boosts. A page with a rail of related items took three requests at three cuts.
Nothing told a user where a slow search had spent its time. These gaps came from a list of what search teams ship, and not from a measurement.

## The second stage

| Option | Verdict |
|---|---|
| Each node rescores its own best N, as is usual | The page would depend on which shards a node holds, and so on the node that was asked |
| Merge first, then fetch N records and score them | Exact, but reads N records for a page of ten |
| **Nodes send each hit's numbers, and the merger scores** | Exact, with no further round. It costs 8 bytes for each field of each hit |

The first two were ruled out by reasoning, and were not built. Lucene's expression module was considered. It compiles a class for each expression, which a client could do without bound,
and brings a parser generator's runtime. The parser here has 200 lines, and is tested against expressions that are generated together with their meaning.

- A missing value counts as 0, and `has` tells it apart. With NaN, one absent field would have sent an item to the end.
- `score` leaves out the constant that `match: best` adds. That constant is many times any word's score, so `score * quality` would have ordered by quality alone. The tiers are kept instead.
- The rescored hits get new keys, so the cursor that `collapse` already had serves here too.

## Boosts for vectors

Rescoring the nearest few hundred would have been simplest, but a boosted item just beyond them is lost, and how many there are depends on the node.
So the shortlist keeps its threshold as a score, and the scan prunes by that score over the highest factor. That bound is true, but a factor of 100 for a few items would make it useless.
So each `boost_when` that raises scores gets a scan of its own, among the items that pass it, and the last scan has only the ceiling of `boost`.

A negative cosine is left as it is, since a factor would turn a boost into a demotion. A factor of 0 counts as 10⁻²⁰: with all scores equal, which thousand candidates were kept would have depended on the node.

## Several searches, and an item's neighbours

The searches share one open query, so they start over together if one fails. They are not handed to a hub, which takes one search at a time; they join their gateway's batch.
A request fails as a whole. Errors inside a status of 200 are easily missed.

An item's vector is looked up by a search for its id, and not by a get, so a key's filter and the times of serving bind it as they bind any search. An item out of sight has no neighbours,
and looks just like one without a vector.

## Times and ids

The four stages of a run are always timed, which takes five reads of the clock, so that the log of slow searches has them. Nodes read the clock only for a profile.
The log is limited to five lines a second for each of slow, refused and failed searches, and decides that before it formats anything, since an overload refuses thousands a second.

## The page at 7 million items

The target was three times a plain search that counts the same facets. **It was missed**, if the plain search needs every word. These are mean ms of CPU, in eight shards, beside a load of 50 to 70 on 32 cores.

| Code | `plain-page` | `page-of-any` | `results-page` | `tutorial-page` |
|---|---|---|---|---|
| Before | 20.3 | 49.9 | 57.9 | 66.5 |
| One shard's commonest keywords are merged first | 20.7 | 41.5 | 48.7 | 73.7 |
| That, and the pass over a field tests plain words of bits | 17.4 | 51.5 | 57.6 | 68.0 |

The noise is larger than either change, so neither gain is shown by itself. One further pair of `page-of-any`, before and with both, gave 65.6 and 47.4.

`match: best` counts every item that has any of the words, and that alone is 2 to 3 times the plain search. In the tutorial's page, about 55% of the time is the facet of tags and 27% is ranking.
The guess that `suggest` would matter was wrong: it does not show in the profile. A faster facet helps the plain search as much, and so leaves the ratio.
What would change it is a facet whose cost does not follow the matches, such as tags stored in the order of the text's docs, or a count by sample that says it is not exact.
