# Next steps

What the models that worked on each area would do next, and the traps that they met. [Leads](leads.md) has the suspected faults.

| Area | Next | Traps |
|---|---|---|
| Wrong answers | None is known to be open. Try the [remaining leads](leads.md#from-the-fixes-of-070). Then delete the inferences that the comparison replaces. Spread the comparison over nodes, since one takes hours for the full size. | Each new mark needs a way to end, also after a restore. `DebeziumRandomTest` finds races only now and then, so take each of its failures seriously. |
| The full size | [It has run once](full-size-0.7.0.md), with right answers, at two to three times its musts. That entry ends with what to try. The later changes to hedges and the query pool have run on no fleet. | Only full shards at the full width predict it. Start spare load machines, touch their heaps first, and send the traffic from those that lose least to their hosts. Give each fault a healthy fleet, since one repair coloured all the others. Hosts take more or less time with a period of a minute. Above 256 machines a fault takes 9 s to spread. |
| Room | A second index doubles the columns. Values are still stored twice a machine. | Erasure rewrites every index each 15 days, which was not tried on a full machine. |
| First loads | Three machines load [10,500 to 13,300 items a second](fleet-runs-0.7.0.md#a-copy-that-yields-to-searches). One shard on a slow machine decides a fleet's time, and a builder that becomes leader stays both. A second index has been timed only on [4 million items](wide-closed-loads.md). | A resting replica's own index is never empty. The follower is the lightest role, so do not move a slow machine to the builder's. |
| Searches | [Sharing a fleet](sharing-a-fleet.md) and [A lost zone](a-lost-zone-and-a-cold-fleet.md) list what is left. Solr's must is missed, and [full cores would not meet it](idle-cores-and-searches.md). | Compare `RankedItem.key`, never the score. Major faults read 0 while threads sleep on reads that `madvise` began. A run of under three minutes on full cores times the compiler. |
| Changes | The index takes [39% of the CPU](plain-puts.md), and staging's apply 6%, so only sharing the index's work can give 1.5 times. | Text lies in three indexes, so go through `TextIndex.indexes()`. |
| Many cores | [Several nodes on a machine](processes.md) load only 1.8 times as fast, and answered few searches while they were cold. Time them warm. | Give `bench` more `--viewers` and `--connections` on large nodes. |
| Starts | [The first seconds](first-seconds.md) and [Floods and restarts](floods-and-restarts.md) list what is left. The faults `starved-node` and `connection-flood` fail. A renamed column still closes searches for a table whose links can ban. | Make the cache again after each build, and keep the files' times when you copy a package. Compiling without uncommon traps costs a third more CPU. |
| Sources | Move Kafka and PostgreSQL onto [the driver](connector-interface.md), and time their first loads. Run the connectors' freshness with 50 million items. | Only events for which `isPlain()` holds may be read on other nodes. |
| The schema | A child's change should not rewrite its family. Debezium's transactions are not atomic. | Whatever a node stores needs a step in `Purger`. |
| The results page | 384 full machines answer about 1,050 pages a second. [Their counting](facets-on-a-fleet.md) lists what is left. | The ranking was chosen among about 100 settings on WANDS alone. |
| Freshness | A batch is still acknowledged only when [its slowest shard](slowest-shard.md) has answered, which takes 70 to 100 ms on a fleet, where a shard needs 7. The usual timing then adds two searches. Bulk rows could go through write hubs. | An item must keep its lane, whose writer's seqs order its changes. Report the usual and the direct timing together. |
| Collections | [Their entry](collections.md) lists what is left. Many have not run on real machines. | The heap for derivations' inputs is for each collection, so it adds up. |
| OpenSearch's API | [Query trees](query-trees.md) lists what is left. | Nothing of it has run on a fleet of real machines. |
| The last check | Run what [the last check](last-check-0.7.0.md) could not, on a quiet machine. | Starved nodes miss the 5 s without any fault. |
