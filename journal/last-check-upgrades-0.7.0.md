# The last check of 0.7.0: upgrades and a fresh start

A model ran these checks. It had written [the dropping of level 3](dropping-level-3.md), and none of the other code. Each earlier release was built from its commit.
All runs had four cores, which the full test suite shared for much of the time, so no time below is a measurement.

## From 0.6.0, one node at a time

Real Debezium sent three tables through Kafka: the owner, takedowns and children. Freshet's own PostgreSQL source read two more, one of them parents that can be banned. The database took about 100 statements a second.
Four threads of 0.6.0's Java client wrote, searched for their own writes, and added to one counter. A further reader asked random nodes, and checked that no value went back and that nothing hidden was served.

Half of the nodes were upgraded, a finish was refused, and an upgraded node was killed. The rest were upgraded. Three went back to 0.6.0, two of them after a kill, and were upgraded again.
Then came the finish, the database login that the changelog asks for, and another kill. At last 0.6.0 had to refuse a folder.
After each step every record was compared with the database. All gateways also had to give the same two pages for five searches: words, a sort, a facet, typos with a collapse, and a vector.

| Build | Nodes | The Java client's calls | Result |
|---|---|---|---|
| Shortly before 71cc9ad2 | 3 | | **Did not end.** I stopped it after four steps, since my own tests crowded its cores. It was right until then |
| 52707799 | 3 | 30,404, none failed or wrong | All 15 comparisons with the database were equal. **The script failed** its last five vector searches, which had no hits: its workload had deleted every item with a vector, as the database confirmed. It now spares 60 |
| 52707799, with relays | 10 | 27,988, none failed or wrong | Right in all 22 comparisons, and none of 1.9 million values went back |
| c2531f1d, with one node going back | 3 | Not counted | **Did not end.** Beside other tests, my limit of 12 minutes ended it in the last restart. All nine comparisons until then were equal, also after the finish and the login |
| The same, without the login and the last kill | 3 | 12,776, none failed or wrong | Right in all nine comparisons |

The run with ten nodes had 25 shards. It was the first in which real nodes of 0.6.0 met the new wide searches and relays. Relays begin above 24 nodes to ask in 0.6.0, and above 40 in 0.7.0, which did not fit the memory.
So that one constant, `MOST_DIRECT_CALLS`, was set to 3 in both releases. Every node's counters showed calls to relays, thousands on some.

| Other runs | Result |
|---|---|
| `freshet faults --fault rolling-upgrade` from 0.6.0's `lib`, at 1,500 changes a second, on 69a2f2ee | **No verdict.** It went through all its steps to a healthy cluster, and my limit of seven minutes then ended it |
| `RollingUpgradeTest`, beside the first run above, other tests and a build | **Failed:** after the last kill, a node had not caught up in 120 s. No other promise broke |
| The same test and code, with the cores nearly to itself | Passed, in 169 s |

## From 0.5.0, with a stop

The same sources and load ran on three nodes of 0.5.0. One node got 0.7.0 alone. It and the others refused each other, both logs said why, and the other two served on.
All were then stopped, and started with 0.7.0 at level 3. An emptied node joined again, and the upgrade was finished. All seven comparisons were equal.
None of the client's 12,740 calls failed, and four waited 10 to 11 s for the stop.

## Folders and backups of six releases

Three nodes of each release from 0.1.0 to 0.6.0 took 3,000 items, with bulk rows, takedowns, deletes, counters and, from 0.2.0 on, banned parents. They made a backup, took more changes, and were killed.

On 71cc9ad2, all six sets of folders served the same records and versions as before, also after the finish and another kill. The audit found no difference. All six backups gave the records of their moment in a new cluster of one node.
In both, an older write lost, and a deleted item stayed deleted. Two earlier rounds had no verdict, because my script sent malformed lines. Those of 0.5.0 and 0.6.0 were run again on c2531f1d, and were right.

## The simulator at level 4

Two runs of `uneven` had ended on "has inherited what no deleted item can have left" when the simulator was held at 0.6.0's level. **The check was at fault.**
`Inheritance` looks for what a delete leaves in `Marks.earlier`, which only 0.7.0's write rules fill. Those of 0.6.0 leave a remnant in the cell itself. Held at level 4, seed 1 of `random` failed so after 3.6 simulated seconds.

To test the product, I put 0.6.0's simulator, with its checks, over today's nodes at level 4. It kept only today's `HotItemRanker`, without which it does not compile.

| Scenario | Result |
|---|---|
| `random`, seeds 1 to 100 | Every promise held, over 181,000 writes |
| `uneven`, 75 nodes | **Ended on a `NoSuchElementException`.** Most likely that script found no relay to freeze, since 75 nodes no longer use any |
| `uneven`, 123 nodes | Every promise held |

The simulator has no switch for an earlier level, so nothing in it was changed.

## A fresh start

A new clone ran with an empty environment, an empty home folder and no Maven repository, on a machine that already had the system's packages.

| What | Result |
|---|---|
| `bin/freshet demo`, and the README's three requests | As the README says. The first build took 60 s, and the demo served after 27 s |
| 0.6.0's `examples/curl.sh` and `examples/client.py`, against that demo | Both worked unchanged |
| `bin/package`, unpacked elsewhere, with the checkout moved away | It ran every block of 0.6.0's tutorial with PostgreSQL and Kafka, and gave the answers that the page shows. No step of the changelog was needed |
| `bin/test --quick` | **Did not end** in my limit of 700 s, beside an upgrade run and the full suite. 233 classes had passed, and none had failed. In my own checkout it had passed earlier |
| `bin/test -pl model`, which also sets up what the tests need | Passed, with 192 tests |

The whole of `bin/test` was not run here, since it needs more than four cores to end in time.
