# Next steps towards the full size

What the models that worked on each area would do next, and the traps that they met. [Leads](leads.md) has the suspected faults.

| Area | Next | Traps |
|---|---|---|
| Wrong answers | Two remain where Debezium's events cannot tell two histories apart: see the README. Ask Kafka Connect before an empty topic counts as read. A row in doubt could be pending. | Dropping a row in doubt makes reads go back. |
| The brief's size | Find why 24 machines refuse an eighth of 3,000 searches with a third of their cores idle. The full size must wait for that. | Sample every machine during the run, since the slowest shard decides. |
| A dense column | Keep records out of the page cache: vector searches read them for exact distances. The first four minutes after a load or a start are still bad. | Measure with a fixed rate, and not with `--queries max`. Hosts take up to a third of the CPU. |
| Room | A second index starves searches on a full machine. Values are still stored twice a machine. | Erasure rewrites every index each 15 days, which was not tried on a full machine. |
| First loads | [Build once and ship the files](first-loads.md). A restore would use it at `PortionWriter.store`. | One machine that indexes for three [keeps most of its work](loaded-tables.md), so the work must be divided. |
| Searches | Let fetches ride on the next batch. Mend first prefixes of one letter, words with a vector, and vectors without topics. Compare with Solr. | Compare `RankedItem.key`, never the score. With `collapse`, a bar may come only from the collapsed merge. |
| Changes | [Total CPU bounds them](plain-puts.md): try a log of effects, and records of changed cells. Decide whether [fewer rounds](wide-runs.md) are worth their freshness. Compare with OpenSearch. | Text lies in three indexes, so go through `TextIndex.indexes()`. Each new rule for a put must be excluded in `PlainPuts`. |
| Many cores | Merge the planner of `5850c8d7`, and time the workers of `9daa54e7`. | Give `bench` more `--viewers` and `--connections` on large nodes. |
| Starts | Time a rolling restart on real machines. Nodes of one core miss their target. | `LoadPractice` reads the cut for each search, and has not run on 384 nodes. |
| Sources | Time the connectors with real staging, on several machines. | Only events for which `isPlain()` holds may be read on other nodes. |
| The schema | A child's change should not rewrite its family. Debezium's transactions are not atomic. | Whatever a node stores needs a step in `Purger`. |
| The results page | `9c70871c` makes both pages cheaper, the plain one most, and is not merged or tested. | The ranking was chosen among about 100 settings on WANDS alone. |
