# Next steps towards the full size

What the models that worked on each area would do next, and the traps that they met. [Leads](leads.md) has the suspected faults.

| Area | Next | Traps |
|---|---|---|
| A dense column | Give the heap back after a load. Pack postings, which frees 0.75 GB of page cache. Find why an overload of searches costs most of the capacity. Shorten a start after a kill: it seems to replay onto cold rows on the loop, and then to scan all of staging. | The benchmark's probes are refused in an overload, and repeat. Vectors' sections are not counted as room. |
| Room for a second index | Let it share the first one's record files, or finish [storing values once](packed-staging.md). | A borrowed value must outlive every local view and checkpoint. The audit must then ask another node. |
| First loads | An item takes about 300 µs, where 100 are needed. The profile is flat, so build once and ship the files. Refuse a throttled batch before parsing it. | Long items load at 1,300 a second, perhaps because of `LargeBacklog`'s fixed 1 MB. |
| Searches | Run 64 shards on real machines: a hub takes a sixth of all searches on one loop, and the bar adds a round trip. Plan once, keep the cut as `long[]`, and remove carriers. | Compare `RankedItem.key`, never the score. With `collapse`, a bar may come only from the collapsed merge. |
| Changes | Index long texts apart ([design](long-texts.md)). Then rounds on a fleet, many cores, and a typed protocol. | `FieldSpans` casts to `StoredLists`, and two indexes need one `Yardstick`. |
| Overload and starts | Admission by proof, and one budget for retries. | `LiveWindow` has no limit before its first release. `SearchLimit` rests at 8 for each gateway, however many there are. |
| Sources | Parts over nodes, Avro and Protobuf, S3. Shrink `sources/kafka` and `staging/rules`, which grew: the guesses stay for sources that name no life. | A new decoder should make a `ColumnValue`. A source's watermark must be the least of its parts'. |
| The schema | Nothing is begun. The atomic write to several groups comes first, since it also ends a lead. | AND a key's filter into `Search.filter` after parsing, or a facet could drop it. |
| The results page | Boosts for a pure vector search, neighbours by id, several searches at one cut, the second stage, request ids and the log of slow searches. | The ranking was chosen among about 100 settings on WANDS alone. |
