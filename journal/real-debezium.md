# Testing with real Debezium

## The problem

Until 0.5.0 the tests wrote Debezium's events themselves, so they held only what their author expected. A real one resends changes after a crash,
takes snapshots beside its stream, and with its defaults drops truncations. Each of those gave wrong answers in 0.4.0.

## What it sends

These were seen with Debezium 3.7.1 on PostgreSQL 15, MySQL and MariaDB, and compared with its source.

| Event | What it holds |
|---|---|
| A resent change | The original's position and time. Signals are read again too, so their snapshots are taken again |
| A blocking snapshot's row | The position at which the stream paused, and later content. Older changes of the row follow it |
| An initial snapshot's row | The true position. After a crash before the first stored offset there is a second snapshot, and the changes between the two are never sent. PostgreSQL's second one may hold changes from after its position and its time |
| An incremental snapshot's row | The stream's position (PostgreSQL only in `sequence`), and Connect's time. There is no first row and no last |
| A snapshot of one row | Only the marker `last`. An empty table has no event at all |
| A changed key | A delete, a tombstone and an insert, at one position |
| A truncation | No key, so it lands in any one partition, and its copy in another |
| Times | MySQL and MariaDB round a snapshot's time down to a second. MariaDB dates a change by its statement's start, so its times go back |

## The check of its settings

No event shows that an operation was skipped, or that a NULL was replaced. So `sources check` asks Kafka Connect (`ConnectCheck`, `DebeziumSettings`).
Connect's API does not show the worker's settings, so the check wants the converter named on the connector.

A wrong guess: the check first asked for `event.converting.failure.handling.mode=fail`, since the default sends NULL for a value that it cannot convert.
With `fail`, one NaN in a `numeric` stops the connector, which Freshet cannot see, and Freshet takes NaN for NULL anyway. The rule went.

## The random workload

`DebeziumRandomTest` changes three tables in overlapping transactions, through eleven faults in a seeded order. The seed fixes the faults, but not how the processes interleave.
Every read is judged against the rows' histories, and the index must end equal to them, with no dead letter, and no 503 except around a move or a node's crash.

| Choice | Why |
|---|---|
| A second reader judges staging after every single change | Searches alone passed a build whose rules let values go back behind a blocking snapshot. The wrong value lasted less than one cut |
| No id is excused from "no read goes back" | At first those were whose snapshot's row held a change that was dated after it, 5 to 52 of the 300 in a run. [Such changes now wait](log-order.md#changes-behind-a-snapshot) |
| With a `life` no read may go back either | A later item's row counts as read when its group is pending, and an earlier item's when the group is empty. Any other pending group is wrong |
| Only the run with a `life` requires that a new item never shows an old one's row | Without a `life`, a snapshot does not show that an item is new. The old row goes when its own delete is read |

It found these, all in the new code for 0.5.0:

| Bug | Test |
|---|---|
| An old item's approval in a `required` group served the new item | One run of the workload with that group required; the suite does not repeat it |
| With `life`, the delete of an old life's takedown lost, and the new item stayed hidden | `DebeziumRandomTest.itemThatNamesItsLifeNeverShowsAnEarlierItemsRow` |
| A resent truncation withdrew a later snapshot's rows, or paused the source | `KafkaTruncationTest.resentTruncationSparesTheRowsOfALaterSnapshot` |
| A sweep kept a value for good, because its item's delete had changed its cell | `KafkaReloadTest.valueThatOutlivesItsItemDuringTheSweepIsStillWithdrawn` |
| A MySQL snapshot's row landed on a new item that was made in the same second | `RoundedSnapshotTest` |

An incremental snapshot's row has Connect's time. If Debezium was over a second behind, the row looked later than its item's delete, and [showed on the next item](bugs/snapshot-shows-old-items-row.md).
Its position would tell, but positions of two groups may be of different databases, and a wrong guess would lose the row for good. A `life` settles it.

## The stricter trial

Since 0.6.0 a row may be withheld. The first checker for that was twice judged looser, so it was rewritten.

| Rule | Why |
|---|---|
| The trial reads the topics itself (`ChangesBehindRows`). A row may be withheld only if its own change follows its own snapshot row, and is dated before that | The product's flag of doubt had been the excuse, and any table's change had excused the whole item |
| Such a row may be pending. Only an owner's delete or a verdict's change may hide the item, and only until the reader has seen a later state | The manual promises no more |
| One run has neither lives nor `connect`. Each step and each search that shows an old item's row must have the mark at that moment | Upgraded sources run so |
| A search may fail once the first connector has crashed into a second snapshot | That skips changes, as a move does. Seed 1 never does it, and seed 2 failed there |

`-Dall.faults=true` adds a start-over, a failover to a real replica, added partitions, retention, and compaction of an unread backlog. `-Dgiven` chooses the sources' settings.

Every run of this work is below. The code changed between them.

| Seed and database | Passed | Failed |
|---|---|---|
| 1, PostgreSQL | 4 | 1: a sweep stalled, while an insert could wait five minutes |
| 1, MariaDB | 3 | 3: the trial's own error, [a lost child](bugs/child-is-lost-after-move-to-lower-log.md), and [a missing item](bugs/recreated-item-missing-in-mariadb-trial.md) |
| 2, MySQL and MariaDB | 0 | 2: the closing after a first connector's crash |
| 3, MySQL and MariaDB | 2 | 0 |
| 4, PostgreSQL without `connect` | 0 | 1: a wait that needed a yes |
| 5, MySQL, all faults | 0 | 2: a false loss after a failover, and a truncation that a compacted topic refused |
| 5, MariaDB, all faults | 1 | 1: a needless question after a failover |
| 5 on MySQL and 6 on MariaDB, all faults | 0 | 4: the trial's own errors |
| 7 on PostgreSQL and 8 on MySQL, all faults | 2, after the fix | 2: [a takedown that stayed](bugs/lifted-takedown-hides-next-life-after-snapshot.md) |
| 9, PostgreSQL, all faults | 0 | 1: [a letter about a takedown whose delete was staged](bugs/sweep-passes-waiting-delete.md) |
