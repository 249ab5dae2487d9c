# Next steps towards the full size

What the models that worked on each area would do next, and the traps that they met. [Leads](leads.md) has the suspected faults.

| Area | Next | Traps |
|---|---|---|
| Wrong answers | None is known to be open. Run the testers' cases that have not run on 0.7.0, and try the [remaining leads](leads.md#from-the-fixes-of-070). Then delete [what only nodes of 0.5.0 need](dropping-level-3.md), and the inferences that the comparison replaces. Spread the comparison over nodes, since one takes hours for the full size. | Each new mark needs a way to end, also after a restore. `DebeziumRandomTest` finds races only now and then, so take each of its failures seriously. |
| The full size | Run it. [The fleet of 75](fleet-runs-0.7.0.md#the-working-fleet-again) meets its musts or is close to them, but for its restarts and a cut zone's slowest search. [291 machines with small shards](fleet-runs-0.7.0.md#shared-relays-on-291-machines) refused nothing, and took 62 ms at the median inside their gateways. Nobody has run relays over full shards, or a closed load on more than 25. | Start spare load machines, and send the traffic from the three or four that lose least to their hosts. At 900 million items each of four needs a heap of 16 GiB. Let the parts wait for the configuration, and not for "Healthy", which a closed load ends. Look at each step's end before the next begins. Hosts take more or less time with a period of a minute, so compare settings in alternating windows of 10 s. Above 256 machines the network delays a first packet to a peer. |
| A dense column | Time three machines with a full shard at 2,500 searches a second again, and a killed node there. [Ranking](plain-ranking.md) and the compiler's priority have changed since they refused a fifth. | Note each machine's speed. Small shards hide faults of `FilterCache`, so time sorted searches on a large one. |
| Room | A second index doubles the columns. Values are still stored twice a machine. | Erasure rewrites every index each 15 days, which was not tried on a full machine. |
| First loads | [Three machines load 11,089 items a second](files-in-rounds.md#what-comes-next), with idle cores on all three. On a fleet, one shard on a slow machine decides the time, and a slow builder keeps its role. A second index is still built on every copy, and has not been timed on a full shard. | A resting replica's own index is never empty. Building once has no tests against pending groups, lives, collections or upgrades. |
| Searches | [Sharing a fleet](sharing-a-fleet.md) lists what is left: unused turns, the fetch, and [a cold fleet's messages](bugs/cold-fleet-multiplies-messages.md). Searches of two or three common words are half of the slowest. HTTP and the loop cost as much as before, and Solr's must is missed. | Compare `RankedItem.key`, never the score. Major faults read 0 while threads sleep on reads that `madvise` began. A run of under three minutes on full cores times the compiler. |
| Changes | The index takes [39% of the CPU](plain-puts.md), and staging's apply 6%, so only sharing the index's work can give 1.5 times. | Text lies in three indexes, so go through `TextIndex.indexes()`. |
| Many cores | [Several nodes on a machine](processes.md) load only 1.8 times as fast, and answered few searches while they were cold. Time them warm. | Give `bench` more `--viewers` and `--connections` on large nodes. |
| Starts | [The first seconds](first-seconds.md) lists what is left. After a kill of all under traffic, a fleet refuses searches for a minute. `connection-flood` failed its 5 s on crowded cores, and floods of new connections probably need a second event loop. A renamed column still closes searches for a table whose links can ban. | Make the cache again after each build, and keep the files' times when you copy a package. Compiling without uncommon traps costs a third more CPU. |
| Sources | Move Kafka and PostgreSQL onto [the driver](connector-interface.md), and time their first loads. Run the connectors' freshness with 50 million items. | Only events for which `isPlain()` holds may be read on other nodes. |
| The schema | A child's change should not rewrite its family. Debezium's transactions are not atomic. | Whatever a node stores needs a step in `Purger`. |
| The results page | The fleet of 75 answers 2,600 of 5,000 pages a second. [Their counting](facets-on-a-fleet.md) costs twice its floor. | The ranking was chosen among about 100 settings on WANDS alone. |
| Freshness | A batch is still acknowledged only when [its slowest shard](slowest-shard.md) has answered, which takes 70 to 100 ms on a fleet, where a shard needs 7. The usual timing then adds two searches. Bulk rows could go through write hubs. | An item must keep its lane, whose writer's seqs order its changes. Report the usual and the direct timing together. |
| Collections | [Their entry](collections.md) lists what is left. Many have not run on real machines. | The heap for derivations' inputs is for each collection, so it adds up. |
| OpenSearch's API | [Query trees](query-trees.md) lists what is left. | Nothing of it has run on a fleet of real machines. |
| The last check | First mend [one promise and three checks that became weaker](strict-checks.md#a-reading-of-all-changes-since-060). Mend a check: `upgrade` asks for marks from releases that have none, and does not excuse a cursor of 0.1.0. Trace [the five runs that failed on a crowded machine](promise-check.md#the-other-faults-seed-6127). | Starved nodes miss the 5 s without any fault. |
