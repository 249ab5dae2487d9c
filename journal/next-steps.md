# Next steps towards the full size

What the models that worked on each area would do next, and the traps that they met. [Leads](leads.md) has the suspected faults.

| Area | Next | Traps |
|---|---|---|
| Wrong answers | Trace [the scores that differed](bugs/scores-differ-at-a-switch.md). Without `connect`, a first read of takedowns still trusts ten seconds of silence. It needs the sweep's rule: ask for a yes, or name the source. | That would ask on every new cluster that has few takedowns. |
| The brief's size | It holds without faults. Find why losing one machine of a shard refuses searches. Then run the full size, whose load should take about 12 minutes. | Sample every machine during the run, since the slowest shard decides. A load machine of four cores has sent 25,000 items a second. |
| A dense column | The first minute after a load or a start is still bad: save the kept filters with the index, and warm the HTTP path. A request's packets cost about as much as its ranking, so try HTTP/2. | Note each machine's speed. Small shards hide faults of `FilterCache`, so time sorted searches on a large one. |
| Room | A second index doubles the columns. Values are still stored twice a machine. | Erasure rewrites every index each 15 days, which was not tried on a full machine. |
| First loads | [One copy builds](building-once.md), and with one shard it is the limit while the other two idle. Splits, second indexes and loads beside live writes are still built three times. | A shard has one open search copy meanwhile. |
| Searches | Measure the fixed cost on 64 shards again. Let fetches ride on the next batch. Find why a node leaves cores idle against Solr. | Compare `RankedItem.key`, never the score. With `collapse`, a bar may come only from the collapsed merge. |
| Changes | The index takes [39% of the CPU](plain-puts.md), and staging's apply 6%, so only sharing the index's work can give 1.5 times. | Text lies in three indexes, so go through `TextIndex.indexes()`. Each new rule for a put must be excluded in `PlainPuts`. |
| Many cores | The one loop limits changes. Lending followers' work [did not pay](many-cores.md), which leaves a loop for each shard. | Give `bench` more `--viewers` and `--connections` on large nodes. |
| Starts | Time a rolling restart on real machines. Nodes of one core miss their target. | `LoadPractice` reads the cut for each search, and has not run on 384 nodes. |
| Sources | A snapshot is limited by the cluster's load, and not by its connector. Run the connectors' freshness with 50 million items. | Only events for which `isPlain()` holds may be read on other nodes. |
| The schema | A child's change should not rewrite its family. Debezium's transactions are not atomic. | Whatever a node stores needs a step in `Purger`. |
| The results page | It costs [about four times](results-page.md) a plain page, and every gain that they share raises that. | The ranking was chosen among about 100 settings on WANDS alone. |
| The last check | Run [the rest of the fault list](promise-check.md#the-check-of-050-which-did-not-end) on quiet cores, the timed runs above all. Freeze fixtures of 0.5.0. | Starved nodes miss the 5 s without any fault. |
