# Next steps towards the full size

What the models that worked on each area would do next, and the traps that they met. [Leads](leads.md) has the suspected faults.

| Area | Next | Traps |
|---|---|---|
| Wrong answers | The [open bugs](bugs/README.md). A floor for each truncated table in staging would close one for good. | A first read of a source is no gap, so its items must be held one by one. |
| A dense column | A search's own costs (HTTP, the read of the cut, three calls) now outweigh its ranking. Vectors are half of the ranking. Ranking's files are 485 bytes an item, where 400 fit. Keep searches compiled during a load. | Hosts take up to a third of the CPU. `status` does not name a copy that is scanning. |
| Room | A split needs half of its shard again. Staging is copied at 20 MB/s, key by key. Values are still stored twice a machine. | Erasure rewrites every index each 15 days, which was not tried on a full machine. |
| First loads | [Build once and ship the files](first-loads.md), both the index and staging's tables. A restore is not yet a job of the cluster. | Each new rule for a put must be excluded in `FirstValues.standsAlone`. |
| Searches | Run 64 shards on real machines, [with relays](wide-runs.md). Plan once, keep the cut as `long[]`, and mend vectors without topics. Compare with Solr. | Compare `RankedItem.key`, never the score. With `collapse`, a bar may come only from the collapsed merge. |
| Changes | First find why this build is [slower than 0.4.0](slower-than-0.4.0.md). Flat out, the index's writer is a third, and followers' work a fifth. Then rounds on a fleet, many cores, and a typed protocol. | Text lies in three indexes, so go through `TextIndex.indexes()`. |
| Overload and starts | Rolling upgrades. One mechanism for detours. A real fleet's restart under load. A new cluster's first searches wait 1.5 to 3 s, probably for the table of words. | `bench` keeps only 1,000 searches open. |
| Sources | A broken mapping should stop only its table. Time the connectors with real staging, on several machines. Nodes should move a backup's bytes. | Only events for which `isPlain()` holds may be read on other nodes. |
| The schema | A child's change should not rewrite its family. Keys, hidden items and erasure have not been through the history checker. Debezium's transactions are not atomic. | Whatever a node stores needs a step in `Purger`. |
| The results page | At 7 million items it costs 3.3 to 3.9 times a plain search, where the target is 3. Over half is the facet of tags. | The ranking was chosen among about 100 settings on WANDS alone. |
