# The last check of 0.7.0

A model that wrote none of the code made this check. **No run showed a lost write, a wrong answer or a read that went back.** One seed of the simulator found [a shard that is never founded](bugs/founding-waits-for-old-disk.md).
The check is not whole: see [what did not run](#what-did-not-run). Upgrades have [a check of their own](last-check-upgrades-0.7.0.md).

All runs shared a machine of 32 cores whose load average was 60 to 350. So **they do not judge the 5 seconds**, except where a row says so. They do judge that a stale reply says so.

## What is promised, and what judges it

The first four are the brief's promises, and the rest come from [the guarantees](../docs/reference/guarantees.md). *The recorder* is the testers' own, which is not part of this repository. It shares no code with the product or with `freshet faults`.

| Promise | The recorder | `freshet faults` |
|---|---|---|
| An acknowledged write is kept, and bulk rows never replace it with an older one | Yes, also through power cuts | Yes |
| Reads never go back, through any node | Yes | Yes |
| A change is searchable within 5 s, and overload drops nothing | Only that nothing is dropped | Only that, in these runs |
| In the end each record is what was acknowledged, and deleted items stay deleted | Yes | Yes |
| A reply without a mark is under 5 s stale; `stale_sources`; `max_lag_ms` | Yes | Yes |
| `wait_for`, fences, `expect`, adds that count once, resends, atomic writes, lives | Yes | Yes |
| An item shows only its own parent, and bans hide it over two hops | Yes | Yes |
| The feed skips no last change | Yes | Yes |
| All that holds for query trees, merged lists, and OpenSearch's `_search`, `_msearch`, `_doc` and `_mget` | Yes | Trees and `_search` |
| Aggregations fit their hits, and the searches of one request read one cut | Yes | The first |
| Collections stay apart, while others are made and dropped | Yes | Did not start |
| A key sees and does only what it may, in each way to search, and a revoked one is refused within 2 s | Yes | With `--workload sight` |
| Hedged rounds, hubs and relays change no answer | Yes | No relays |
| A node that starts from its ahead-of-time cache and rehearses serves nothing else | Yes | No |
| Shipped files are whole: closed loads, splits, second indexes and emptied nodes | Yes | All but closed loads |
| A restore holds every write that was acknowledged before its backup | Yes | In a few runs |
| Announcements, derived groups, paging, one ranking at one cut, imports, the Java client, Kafka, erasure | No | Yes |
| What Debezium's warnings cover | No | No; the [known cases](#the-known-cases) do |

Neither judges a vector's exact score, or the five minutes for which a cut-off node takes keys.

## The recorder

It was extended for this check with TLS and keys, several searches at one cut, `_msearch`, and a restore while a node is struck. In the first and third runs' records, the checker then caught 25 of 25 and 23 of 23 planted errors.

| Build | Cluster | Faults | Lines | Reads | Result |
|---|---|---|---|---|---|
| `71cc9ad2` | 3 nodes, TLS, keys, collections | 6: a freeze in a backup and in its restore, cut off, emptied, old disk, kill of all | 145,887 | 7,547 | **Failed through the recorder,** as below. No wrong answer |
| `71cc9ad2` | 3 nodes, collections, PostgreSQL. **The seed and steps that [failed last time](promise-check.md#the-check-of-070)** | 8, with a second index, an overload, a lost majority, a split and a power cut of all | 391,854 | 13,003 | Passed |
| `71cc9ad2` | 3 nodes with the ahead-of-time cache and rehearsals | 10: in a closed load, a split, a backup and its restore; emptied, old disk, power cut, kill of all | 243,008 | 12,491 | Passed, with 40,027 restored items |
| `71cc9ad2`, patched | 21 nodes, with 19,112 calls to relays and 1,358 hedges | 11: search nodes frozen, killed, cut off, emptied and given an old disk | 140,246 | 13,643 | Passed |
| `aef8fdd7`, patched | The same, with 32,121 calls to relays and 1,514 hedges | 11 | 165,007 | 20,792 | **Flagged** one refusal, which was right |
| `aef8fdd7` | 3 nodes, TLS, keys, collections, rehearsals | 6, as in the first run | 175,627 | 8,872 | **Flagged** two refusals, which were right. 40,026 items were restored |
| `aef8fdd7` | 3 nodes, PostgreSQL | 10, with a closed load, a second index, an overload, a lost majority, a split and a power cut of all | 514,170 | 12,060 | **Flagged** two refusals, which were right |
| `aef8fdd7` | 3 nodes, TLS, keys, collections | 6: in a closed load, emptied, old disk, cut off, kill of all | 144,755 | 11,272 | **Flagged** 21 reads of one version, which were right |

Relays begin above 40 nodes to ask, and this machine had no room for two copies of that many. So the patched build has 4 in place of that one constant.

`aef8fdd7` is the release's final code. **None of its four runs came out clean as it ran.** Each finding was traced in the record, and was a mistake of the recorder's. So were the first run's two. The recorder was changed in these four ways. Another model [found the first two too loose](#further-runs-on-the-final-code).

- In the first run, it wanted status 403 when a key searches by a field that it may not see. Under `/es` the answer is 400, "unknown field", which refuses too and reveals less. It now takes 400 for that one request.
- It waited for the restored cluster to be healthy, but two groups of one item stayed pending. A backup that falls between two [lives](../docs/reference/reusing-ids.md#naming-an-items-life) of an item does that, since the new owner group never comes. That run's backup is gone, so the item is not known. The recorder now lets only its items with shuffled lives stay pending, and fails on any other.
- It excuses the `invalid` that a late line gets once its id has been used again, but read only a reply's first reason. In all five flagged replies, a refused atomic write came again and was refused again, with that reason on a later line. It now reads the line that failed. Those three records were not judged again, and had no other finding.
- It took the version `[…, 2]` to be below `[…, 2, 0]`, but a missing part counts as 0. The group was pending at that version, and then showed the right parent's value. With that order the same record has no finding, and 25 of 25 planted errors are caught.

## `freshet faults`

Of 65 runs that ended, **58 passed, 6 failed and one had no verdict.** All have seed 8317. To fit the list into the time, all but `kill-all` had `--rate 1500` in place of 4,444, and nodes without the optimising compiler. None rehearsed. Faults that judge freshness had `--untimed`, and most runs left out `backup`.

| Build | Passed |
|---|---|
| `71cc9ad2` | `kill-all`, `old-files`, `old-snapshot` |
| `5b78530d` | `kill-majority`, `wiped-disk`, `old-unseen`, `old-unseen-rebooted`, `reboot-all`, `kill-builder`, `crash-in-transfer`, `lost-control-majority`, `random --workload sight`, `lost-index`, `damaged-store`, `damaged-log`, `freeze-with-requests`, `rolling-upgrade` from 0.6.0, `full-disk`, `damaged-index`, `crash-in-rebuild`, `isolate-in-split`, `freeze-in-split`, `reboot-beside-full-disk`, `random-in-splits`, `isolate-shard-leader`, `crash-in-split`, `reboot-beside-hung-disk`, `kill-all-in-split`, `mute-leader`, `cut-all-links`, `deafen-leader`, `partition-in-election`, `kill-postgres`, `partition-in-move`, `kill-kafka`, `isolate-control-leader`, `failing-store`, `crash-in-move` |
| `aef8fdd7` | `rename-column`, `lose-slot`, `slow-clock-and-kill`, `clock-jumps`, `rolling-restart`, `upgrade` from 0.6.0, `mute-in-move`, `kill-shard-leader`, `freeze-shard-leader`, `deafen-in-move`, `kill-control-leader`, `freeze-control-leader`, `kill-assembler`, `freeze-assembler`, `freeze-each-staging`, `cut-one-link`, `freeze-search --wide --workload corrections`, `freeze-connector`, `kill-search`, `kill-connector` |

These runs did not pass.

| Run | What happened | Cause | Later |
|---|---|---|---|
| `old-unseen`, `kill-majority` and `old-unseen-rebooted` on `71cc9ad2` | **Failed.** The Java client gave up on 70, 76 and 3 requests, and the last cluster was not healthy within 120 s. No other promise broke | They ran beside the whole test suite and up to twelve known cases, at a load average over 200. In the first two, whose logs were read, nodes took from 25 to over 100 s to start, and calls between live nodes timed out | Each was run once more, on `5b78530d` with less beside it, and passed |
| `wiped-disk` on `71cc9ad2` | **No verdict.** It had healed, and was stopped after 900 s | The same. At 600 s it was still reading the connectors' items, one by one | The same |
| `kill-all-in-split --collections` on `5b78530d`, twice | **Failed** before any fault. Making the second collection got a 503 that asks for a retry, and then no answer in 6 s | The test tries that only once, in the first seconds of its load. The second run's cold nodes then took over 3 s for a search, and did make the collection | Not run again with collections |
| `restart-drained` on `5b78530d` | **Failed.** It was not healthy within 120 s of the restart of all. No other promise broke | At a load average of up to 240, a node had 49 s of CPU in 149 s, and leaders changed for three minutes | A second run was stopped with the others below |

The second runs do not cancel the first: a cluster with a fraction of a core for each node can stay unavailable for minutes.

Another model, which did write code, [ran these](floods-and-restarts.md): `slow-disk`, `control-majority-away`, `reboot-beside-lost-node` and `key-flood` passed. **`connection-flood` failed** one of two runs, at 5.2 s. **`starved-node` failed,** as its node counted as down and not as slow.

## The known cases

Of the 405 cases, **398 are right, six are refused by their fix, and one did not run.** None shows its bug.

The cases that judge answers ran on `71cc9ad2`, without rehearsals or the optimising compiler. Those that judge times ran on `5b78530d` as it ships, with four cores each.

| Case | Result |
|---|---|
| The eight folders that [did not run last time](copies-of-cases.md#the-rest-of-the-cases-on-070) | 110 of 116 right. The other six are in the next row |
| `generated-column-lifts-takedown`, `partitioned-table-never-changes`, `replica-identity-index-loses-deletes`, `two-tables-with-equal-ids-overwrite`, `mariadb-uuid-ending-in-zero-misses-takedown`, `second-row-of-an-id-lifts-takedown` | No verdict, since the source is refused with a message that names the very trigger and its remedy. That is the fix. The first four are right without their trigger. The last two have the refused table either way |
| `long-texts-on-new-nodes-are-late`, `search-flood-on-new-connections` | Right, at 2.5 and 1.9 s. They had missed the 5 s on crowded cores |
| `snapshot-starts-over-for-ever`, `upgrade-keeps-stale-split-copies`, `older-release-wipes-cluster` | Right. They had no verdict |
| `second-index-exhausts-heap` | Right. The node gave the index up, and served on |
| `late-after-first-load` | Did not run, for want of ten idle cores |

Many ran as [copies](copies-of-cases.md), with their final checks unchanged. The copies of the last run were kept, and these were made anew. No other model has read them.

| Case | The copy's change |
|---|---|
| Those with a Debezium source | In `outside` they get the `database` login, and elsewhere `unchecked: true` |
| `lost-control-majority-strands-data` | Runs `recover` in place of `vouch`. The original says "BUG", since it never runs that command |
| Five that add a group beside an owner without lives | Do that on 0.6.0, and then upgrade. Three of them end with searches closed, which their checks allow |
| `known-snapshot-cut-by-upgrade-withdraws-nothing` | Has no `unchecked`, since it starts on 0.4.0 |
| `replay-drops-deletes`, `replayed-tombstone-kills-newer-item` | Do not wait for the state `running` while a letter pauses the source |
| `debezium-default-skips-truncate` | Reads the manual's page at its new path |

Eight of these first gave no verdict, until their copy was right. The testers' comparison with recorded answers of OpenSearch agreed in 147 of 147 cases on `5b78530d`.

## The simulator

**2,199 of 2,200 new seeds kept every promise.** Seed 8317819 [failed to converge](bugs/founding-waits-for-old-disk.md), and does so on all three builds.

| Build | Scenario | Nodes | Seeds | From |
|---|---|---|---|---|
| `71cc9ad2` | `random` | 5 | 1,200 | 8317000 |
| `5b78530d` | `old-disk` | 3 | 200 | 8319000 |
| `5b78530d` | `chains` | 3 | 150 | 8320000 |
| `5b78530d` | `split` | 5 | 150 | 8321000 |
| `5b78530d` | `recovery` | 7 | 100 | 8322000 |
| `5b78530d` | `random --collections` | 5 | 100 | 8323000 |
| `5b78530d` | `rebuild` | 5 | 80 | 8324000 |
| `aef8fdd7` | `searches` | 14 | 20 | 8325000 |
| `aef8fdd7` | `random` | 5 | 200 | 8330000 |

## Changed tests

These are all the changes to existing tests and checkers from `9e8fd884` to `aef8fdd7`, judged by reading.

| Change | Verdict |
|---|---|
| `TestCluster.read` waits for the cut's confirmation | Stricter. The fake answered too early |
| The simulator's `Inheritance` and `ParentHistory` | Stricter. A dropped link needs a parent that can have been harmless |
| `Simulation.checkConvergence` reads the heads again | As strict. Every replica still needs a view at heads that were read after the last write |
| The relay's case moves from `BusyHostsTest` to `UnevenFleetTest` | Stricter. It has the same seed, always runs, and needs a frozen relay |
| `DeputiesTest` counts the deputies once they have settled | Stricter on their zones. It no longer bounds how many nodes are deputies during the start, which rose from 20 to 32. It still bounds each node's peers then |
| `ErasureOfEverythingTest` and `TracedUse` | Stricter from level 4 on. **No test now erases at level 3,** where an old folder works until `upgrade finish` |
| `FileDiskTest` | The rule changed, and the new one is checked as exactly. One comparison now ignores trailing space |
| `ImagesBefore06Test`, and one case each of `DebeziumKeysTest` and `DebeziumSnapshotsTest` | Deleted [with what they tested](dropping-level-3.md) |
| `BatchTest`, `BuiltOnceTest`, `BacklogTest`, `CpuShareTest`, `FloodTest`, `FacetMergerTest`, `KeywordFacetTest` | As strict. Only helpers and types changed |
| `starved-node` took "down" for "slow", and then gave the node more of its core | **Looser.** It was undone, and the fault now fails |
| `connection-flood` used another TLS client after a failure | Undone too. The code of `freshet faults` is now exactly as it was |

## Further runs on the final code

A second model read the recorder's four changes. It found the last two right, and the first two too loose: any 400 passed for the forbidden field, also with a revoked key, and pending linked groups were excused on every item.
It could not confirm the traces, since the records had been deleted. Both rules were tightened. The restore of items with shuffled lives is still not judged.

A model that did write code then made these runs of `456d9013`, five at a time, with six or eight cores each. The faults had seed 8317, the usual load and the nodes' defaults, and **did judge the 5 s.** Each ran once.

| Run | Result |
|---|---|
| The recorder, with TLS, keys and collections: a backup and its restore, cut off, emptied, old disk, kill of all | Passed, with 153,368 lines and 11,076 reads |
| The recorder, with PostgreSQL: a freeze, a second index, an overload, a lost majority, a split and a power cut of all | Passed, with 745,181 lines and 17,533 reads |
| `none`, `search-flood`, `connection-flood`, `large-replies`, `overload`, `cut-links-in-turn`, `split`, `restart-drained`, `wiped-disk`, `kill-majority`, `old-unseen-rebooted`, `freeze-assembler`, `freeze-shard-leader`, `kill-connector`, `random` | Passed |
| `failing-disk` | **Failed.** Just after one node's disk began to fail, 32 of PostgreSQL's changes took over 5 s, and the worst 6.5 s. No other promise broke. The cause is not traced |
| `starved-node` | **Failed** again, since its node counted as down and not as slow. No change took over 5 s this time |
| `kill-all-in-split --collections` | **No verdict.** It made its collection and came through three splits, and was stopped after 300 s |

## What did not run

- Most faults with freshness judged. `freeze-search` ran only with another workload.
- `--separate-roles`, `--collections` to its end, and the workloads `children` and `sweeps`.
- The known cases on the final code. Changes to searches' leases, hedges and threads, to new connections and to first loads came after most of them.
- Relays at their real threshold, and the ahead-of-time cache on the final code.
