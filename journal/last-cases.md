# The last run of the known cases

Two models that wrote none of the fixes ran all 251 known cases, four to seven at a time, on ten or twelve cores of a busy machine.
242 were plainly right, and the other nine are right by a copy. Two new cases showed [wrong answers](#wrong-answers).

| Build | Cases |
|---|---|
| 96e0c8c8 with two more commits, which name a source during a repeated snapshot and keep the order of 0.2.0's staged commits | 199. They include all 24 that were open in 0.4.0, and all others that use Kafka |
| ea8bbfd5 | The 51 about searches and writes |
| ea8bbfd5 with the mend of the restore below | `late-after-first-load`, alone on idle cores. Its slowest item took 1.0 s |

The runner ended early once, and five cases that were under way had no recorded verdict. Their logs ended in a right result, and they were run again. No failed case was run again unchanged.

## Cases that needed a copy

Each copy is right on this build, and shows the original bug on the release that had it.

| Case | Why the original no longer fits | The copy | On the old release |
|---|---|---|---|
| `debezium-new-server-changes-dropped` | The move opens a gap, so gets answer 503 | One requires 503 and an unhealthy status, accepts the gap, and requires the mark. Another marks the snapshot's first and last row, and gives no command. Both require the edit, and neither other item | 0.4.0 serves all three old rows |
| `loosening-change-reveals-without-yes` | It says "BUG", but the change is refused before the script has blocked its item | Blocks the item after the refusal, and requires it to stay hidden for 30 s | 0.3.0 serves it |
| `repeatable-read-skips-rows` | It waits for a query's old text | Waits for the new text | 0.3.0 serves 4,100 of 60,000 |
| `split-then-rollback-unlinks-items` | Removing a group that can hide needs `--yes` | Gives it | 0.3.0 serves 480 banned items |
| `restore-to-other-shape-refuses-resends` | Its proxy does not know the new requests | Holds the same shard back | 0.3.0 counts 150,401 of 160,000 |
| `restore-uses-stale-kafka-checkpoint` | It waits for more files than the backup writes | One changes the group at the first request for rows, and another as the command starts | 0.3.0 has none of 100 takedowns |
| `restore-rerun-refused-after-last-step` | The nodes now do the last step | Kills the command once the cluster has opened, and also counts the items | Not run, since its trigger is a new request |
| `recreated-topic-forgotten` | The new topic opens a gap, so gets answer 503 | Accepts the gap, and requires the mark as well as the dead letter | 0.3.0 has no letter |
| `console-failed-cancel-freezes-jobs` | Cancel now asks first | Says yes, and also requires the refusal on the page | 0.3.0 shows the ended job as running 30 s later |

## Wrong answers

Each of these was run once on each build.

**A backup from the middle of Debezium's repeated snapshot lost that snapshot's sweep.** The restored cluster served a deleted row, named no source, and was healthy. With a backup from just before the snapshot, the row was withdrawn.
Two variants failed on ea8bbfd5 too. In one, the snapshot's other rows come after the restore. In the other, the backup holds the sweep's open question, and a yes after the restore withdrew nothing.
All three are right with [the mend](bugs/repeated-snapshot-unnamed.md) that backs up the markers of snapshots.

**A yes to a sweep withdraws nothing once the broker has dropped the snapshot's rows.** This was seen with that mend in place, and [was mended afterwards](bugs/repeated-snapshot-unnamed.md#a-late-yes-swept-nothing).
A repeated snapshot had 300 of 2,000 rows, so the sweep asked. The broker then dropped the topic's events, which had all been read. `sources resume` succeeded, and all 2,000 items stayed served in unmarked replies under a healthy status.
When the broker kept the events, the same yes left 300 items.

## Changed tests, by reading

| Test | Verdict |
|---|---|
| `ModelDatabaseTest` | Stricter, by one more seed |
| `KafkaReloadTest.snapshotThatMayBePartialWithdrawsNothing` | As strict. It expects exactly the new mark where it expected no gap |
| `KafkaReloadTest.gapOfTakedownsEndsOnlyOnceEveryPartitionHasItsRows` | As strict about the loss. It overlooks marks of doubt in the middle, and still requires no gap at the end |
| `EmptyTakedownsTest` | Stricter. It still requires `running` and the remedy, and now also a single problem and the refusal of `accept-gap` |
| The fault tests' configuration for 0.1.0 (7f49789a) | As strict. The lookup that it leaves out has answers only for reused ids, which an `upgrade` already left out. Other releases keep it |
| `ChangeWriterTest`, `CommonWordsTest`, `SlowRestoreTest`, `KafkaFirstReadTest`, `PostgresUpkeepTest`, `RestoreTest` | They only gain tests |

## On the final code

The model that mended the late yes ran the 24 cases that were open in 0.4.0 and the four new ones again, on `70dfe034`. All were right, `debezium-new-server-changes-dropped` by its two copies.
