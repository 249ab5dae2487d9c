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
