# Next steps towards the full size

What the models that worked on each area would do next, and the traps that they met. [Leads](leads.md) has the suspected faults.

| Area | Next | Traps |
|---|---|---|
| Wrong answers | Fix [the open bugs](bugs/README.md#open) first, and try the [leads of 0.7.0](leads.md#from-the-fixes-of-070) that could serve a hidden item. Then delete what only nodes of 0.5.0 need, and the inferences that the comparison replaces. Spread the comparison over nodes, since one takes hours for the full size. | Each new mark needs a way to end, also after a restore. Stamps of holds are plain numbers, and two once collided. `DebeziumRandomTest` finds races only now and then, so take each of its failures seriously. |
| The full size | [It holds the items, and misses every must that was timed](where-the-time-goes.md). A search must avoid the slowest third of the machines in every round, and a hub must do less for each reply. A shard's load must not wait for its slowest copy. Do not put a second copy on a full machine, or call an idle one slow. | Sample every machine with `testbed/fleet`. `bench` needs two minutes to connect, waits five for a lagging copy, and leaves 5 ms times the number of load machines between batches. A load machine that its host slows spoils the p99. |
| A dense column | The first minute after a load or a start is still bad: save the kept filters with the index, and warm the HTTP path. A request's packets cost about as much as its ranking, so try HTTP/2. | Note each machine's speed. Small shards hide faults of `FilterCache`, so time sorted searches on a large one. |
| Room | A second index doubles the columns. Values are still stored twice a machine. | Erasure rewrites every index each 15 days, which was not tried on a full machine. |
| First loads | [One copy builds](building-once.md), and with one shard it is the limit while the other two idle. Splits, second indexes and loads beside live writes are still built three times. | A shard has one open search copy meanwhile. |
| Searches | Measure the fixed cost on 64 shards again. Let fetches ride on the next batch. Find why a node leaves cores idle against Solr. | Compare `RankedItem.key`, never the score. With `collapse`, a bar may come only from the collapsed merge. |
| Changes | The index takes [39% of the CPU](plain-puts.md), and staging's apply 6%, so only sharing the index's work can give 1.5 times. | Text lies in three indexes, so go through `TextIndex.indexes()`. |
| Many cores | The one loop limits changes. Lending followers' work [did not pay](many-cores.md), which leaves a loop for each shard. | Give `bench` more `--viewers` and `--connections` on large nodes. |
| Starts | Time a rolling restart on real machines. Nodes of one core miss their target. | `LoadPractice` reads the cut for each search, and has not run on 384 nodes. |
| Sources | A snapshot is limited by the cluster's load, and not by its connector. Run the connectors' freshness with 50 million items. | Only events for which `isPlain()` holds may be read on other nodes. |
| The schema | A child's change should not rewrite its family. Debezium's transactions are not atomic. | Whatever a node stores needs a step in `Purger`. |
| The results page | It costs [about four times](results-page.md) a plain page, and every gain that they share raises that. | The ranking was chosen among about 100 settings on WANDS alone. |
| The last check | Mend a check: `upgrade` asks for marks from releases that have none, and does not excuse a cursor of 0.1.0. Trace [the five runs that failed on a crowded machine](promise-check.md#the-other-faults-seed-6127). | Starved nodes miss the 5 s without any fault. |
