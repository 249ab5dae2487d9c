# The last run of the known cases

A model that wrote none of the fixes ran the known cases on 96e0c8c8 with two more commits, those that name a source during a repeated snapshot and keep the order of 0.2.0's staged commits.
It ran four to seven at a time, on ten cores of a busy machine.

**This pass is not complete.** It was reported early, because of the wrong answer below. By then 138 of the 251 cases had ended, and 129 of them were plainly right.
They include all 24 that were open in 0.4.0, and all others that use Kafka. Among the 113 that had not ended is `late-after-first-load`, which needs ten idle cores.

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

`console-failed-cancel-freezes-jobs` reached no verdict, and is not settled.

## A wrong answer

A backup that is taken in the middle of Debezium's repeated snapshot loses that snapshot's sweep. The first cluster named its source, and withdrew a deleted row at the snapshot's end.
The restored cluster read the same last rows, and still served the deleted row a minute later. It named no source, and was healthy. With a backup from just before the snapshot, the row was withdrawn. Each was run once.
[The fix's entry](bugs/repeated-snapshot-unnamed.md) had listed this as left over.

## Changed tests, by reading

| Test | Verdict |
|---|---|
| `ModelDatabaseTest` | Stricter, by one more seed |
| `KafkaReloadTest.snapshotThatMayBePartialWithdrawsNothing` | As strict. It expects exactly the new mark where it expected no gap |
| `KafkaReloadTest.gapOfTakedownsEndsOnlyOnceEveryPartitionHasItsRows` | As strict about the loss. It overlooks marks of doubt in the middle, and still requires no gap at the end |
