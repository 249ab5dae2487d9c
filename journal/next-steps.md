# Next steps towards the full size

What the models that worked on each area would do next, and the traps that they met. [Leads](leads.md) has the suspected faults.

| Area | Next | Traps |
|---|---|---|
| Wrong answers | None is known to be open. Run the testers' cases that have not run on 0.7.0, and try the [remaining leads](leads.md#from-the-fixes-of-070). Then delete [what only nodes of 0.5.0 need](dropping-level-3.md), and the inferences that the comparison replaces. Spread the comparison over nodes, since one takes hours for the full size. | Each new mark needs a way to end, also after a restore. `DebeziumRandomTest` finds races only now and then, so take each of its failures seriously. |
| The full size | [A warm fleet of 75 is near its musts](fleet-runs-0.7.0.md), and a cold one refuses searches. Mend that, and [the frozen zone](bugs/frozen-zone-refuses-searches-with-relays.md). Relays with the gateways' own fetches have run at their size only in the simulator. | Sample every machine with `testbed/fleet`. A packet costs these machines 290 µs, so count messages. `bench` leaves 5 ms times the number of load machines between batches, so send the traffic from three or four. A load machine that its host slows spoils the p99. |
| A dense column | Three slow machines with a full shard do not bear 2,500 searches a second while they compile. HTTP and the loop cost as much as the ranking. | Note each machine's speed. Small shards hide faults of `FilterCache`, so time sorted searches on a large one. |
| Room | A second index doubles the columns. Values are still stored twice a machine. | Erasure rewrites every index each 15 days, which was not tried on a full machine. |
| First loads | [A closed load is built once](closed-loads.md#what-comes-next), and its copying at the end takes much of the gain. Splits, restores and second indexes are still built three times. `import` keeps too few batches open for a fleet. | Two of a shard's three nodes have never ranked when the cluster opens. |
| Searches | [Hubs take turns](hubs-take-turns.md#what-is-left-and-the-traps) lists what is left. A search's fixed cost is untouched. | Compare `RankedItem.key`, never the score. The simulator's nodes are warm, and real ones are not. |
| Changes | The index takes [39% of the CPU](plain-puts.md), and staging's apply 6%, so only sharing the index's work can give 1.5 times. | Text lies in three indexes, so go through `TextIndex.indexes()`. |
| Many cores | [Several nodes on a machine](processes.md) have had no fault tests, and were quick only with their files in memory. | Give `bench` more `--viewers` and `--connections` on large nodes. |
| Starts | [A full node](quick-starts.md) answers after 10 to 15 s. The cache holds profiles and no code, so the compiler still needs a minute. | Make the cache again after each build, and keep the files' times when you copy a package. |
| Sources | A snapshot is limited by the cluster's load, and not by its connector. Run the connectors' freshness with 50 million items. | Only events for which `isPlain()` holds may be read on other nodes. |
| The schema | A child's change should not rewrite its family. Debezium's transactions are not atomic. | Whatever a node stores needs a step in `Purger`. |
| The results page | It costs [about four times](results-page.md) a plain page, and every gain that they share raises that. | The ranking was chosen among about 100 settings on WANDS alone. |
| Freshness | A lane of the Java client waits for its slowest shard. Lanes by the shards' own hash would let the others go on. | An item must keep its lane, whose writer's seqs order its changes. |
| Collections | [Their entry](collections.md) lists what is left. Many have not run on real machines. | The budgets for waiting writes are for each collection, so they add up. |
| OpenSearch's API | [Query trees](query-trees.md) lists what is left. Points have no spatial index. | Nothing of it has run under faults or on a fleet. |
| The last check | Mend a check: `upgrade` asks for marks from releases that have none, and does not excuse a cursor of 0.1.0. Trace [the five runs that failed on a crowded machine](promise-check.md#the-other-faults-seed-6127). | Starved nodes miss the 5 s without any fault. |
