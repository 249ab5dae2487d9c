# The order of a database's log

## The problem

Testers, models that wrote none of the code, ran real Debezium against 0.4.0. Copies that followed a snapshot revived deleted items. After a move of the database, changes were dropped in silence.
MySQL had no usable version. All came from one choice: the connector made a version from one event alone, and staging compared only versions.

The rule that we set out to build was a version of (epoch, commit order, position), with each epoch's first offsets stored.
An epoch was to start when an event lies below its row's last streamed change, and has a later time.

## Counterexamples to that rule

| Fact | What the rule would do |
|---|---|
| PostgreSQL's commit order, `sequence[0]`, comes from Connect's stored offset after a restart (read in Debezium's source) | Give a copy a higher version than its original |
| A blocking snapshot's rows have the paused stream's position, and later content (seen). After a crash it is taken again at the old position | Start a false epoch, in which every copy wins |
| MariaDB dates a change by its statement's start, so times go back in commit order (seen) | Start a false epoch at the copy of the earlier change |
| PostgreSQL logs an insert before it waits for the transaction that then deletes its key (reasoned) | Start a false epoch, in ordinary use |

## What was built

The order is decided for each row, in staging, by the pure function `LogOrder`. A cell remembers its row's highest position and latest time. A copy exceeds neither, so it is overtaken.
Commit order only tells the waiting insert from a move, and a transaction that straddles a snapshot from an earlier one. A snapshot's row stands where it lies in its partition.
A newer event whose position is no higher is staged just above the cell's version. So 0.4.0's versions need no migration, and no offsets are stored: an event that is read again meets its own place, or a later one.

An epoch is then one number for a source, the database's time when the move was found. It only keeps the next row from reporting the same move.
Staging refuses the event that shows a move. The connector opens the gap, stores the time and sends the event again, so no crash hides the gap. Only streamed changes and initial snapshots start an epoch.

A column as the version still orders the stream against imports and lookups. With one, a move opens a gap only if the column goes back too. Such sources survived a failover in 0.4.0, and should not answer 503 now.

## Changes behind a snapshot

After a blocking snapshot the stream goes on from where it paused, and PostgreSQL's repeated snapshot reads each table later than its position. So the next changes of a row may be older than the snapshot's row.

| Option (only the last two were built) | Trouble |
|---|---|
| Apply them | Reads go back, and a takedown is lifted until the stream has caught up |
| Drop those that are dated before the snapshot | A commit is dated before it shows, and MariaDB's long before. Such a change would be lost for good |
| Ignore the snapshot's rows, or let them wait for the stream | A snapshot is how users mend a loss that Freshet cannot see. On a quiet table the mend would never come |
| Stage them under a hold | Hides items in ordinary use, an owner's delete has no pending form, and only a sweep could find the holds again |
| Let them wait up to 20 s and 16 MB, if dated up to 1.5 s after the snapshot | The first version. Each of the three numbers was a guess, past which [reads went back](bugs/reads-go-back-behind-blocking-snapshot.md) |
| **Let them wait until the stream shows which they are** | Chosen (`BehindSnapshot`). A wait can last as long as the table is quiet, and the source is named meanwhile |

Three things keep such a wait rare. Staging notes whether a snapshot's row changed the value (`LogOrder.aheadUntil`), and behind one that did not, the stream's own order is safe.
A row that did change it is reached by the stream, unless a change was lost. And an old row in the event settles the question at once.
The bound is Connect's time in the row's envelope, since the database dates a whole snapshot by its start.

What remains cannot be told from the events. Take a snapshot's row S, then an update C without an old row, dated before S was read, and then silence.
Either C is older and Connect has stalled, or a change was lost and C is the newest. So S stays, and the source is named. Heartbeats would tell the two apart, but they are in another topic, and off by default.

Two assumptions are left, and `docs/tasks/kafka.md` states them beside the clocks:

- The snapshot at a partition's offset 0 is taken to be exact. One whose first attempt sent nothing there looks the same (the model's seed 184). Doubting every first snapshot would leave a new user's quiet table stale after any update during it.
- The clocks agree. A change that is under 1.5 s later than the row's reading counts only after 20 s, for their sake.

At first a later change in any partition counted, after 20 s. That misled if Connect crashed between two partitions' writes, and stayed down. Now each partition needs a change of its own, so a quiet table waits more often.

The topic is the store of what waits. A change that a later one replaces whole is not kept. With 16 MB waiting, the reader follows only those rows, and then goes back to where it began to skip.
Two first versions failed in the model. Leaving out a MariaDB change with a later time let its copy pass for new. Going back to the last commit looped for ever on a change that loses by its life, and so leaves no trace.

## Compressed transactions

With MySQL's `binlog_transaction_compression`, Debezium gives all changes of a transaction one `file` and `pos`, and each statement numbers its rows from 0 (read in its source). So `row` orders nothing, and no other field counts changes.
What an event does carry is its offset, and the whole row before and after.

| Option | Trouble |
|---|---|
| Position plus row, and the reader opens a gap at a second change (built first) | It forgot at a restart, and a row's number could pass the next entry. Every such transaction closed searches |
| Offsets alone order an entry (not built) | A copy takes the row back, and a copied delete ends the item's other groups |
| Take only a change that starts from the stored row (not built) | One change that compaction took, or that was a dead letter, loses all that follow |
| Offsets, and the cell lists the states that the row went through (built) | The model failed by seed 22. Behind a snapshot the last change is staged first, so the earlier ones were never listed, and their copies passed for new |
| **Offsets, and the cell lists the changes that it has had there, in any order** | Chosen (`SharedEntry`). The model passes 600 seeds in each setup |

A listed change that starts from the row as it now is may be a copy or a repeat. The first guess was that applying it is harmless, since the other copies follow.
The model showed a read going back at seed 5, for a row that was inserted and deleted. It is a gap now.

A cell lists ten changes. Past those, a change that does not start from the stored row is taken for a copy, or is a gap if it follows compaction's hole.
Two tables' changes in one entry have no order either. The rule for doubts holds: the other table's row stays until its own delete.

## What the model found

`ModelDatabaseTest` plays seeded histories of three kinds of database through the real reader and rules. The first version of the rules failed in all ten setups, by seed 12. These guesses were wrong:

- A change that loses to a snapshot needs no record. Its copy then passed for new.
- A snapshot's time bounds an unseen delete from below. An incremental row has Connect's clock, and the new item's rows were lost. Only the last streamed change is a bound.
- A lone tombstone needs no time. It wiped rows that another topic had already brought for the next item.
- MySQL's snapshot is later than a delete only if its time is. That time is rounded down to a second.
- A row is the old item's only if both time and position say so. Across a move only the time can.

In doubt, another table's row stays, since its own delete will end it. The order in which the connector sent the two [now settles most such doubts](bugs/snapshot-shows-old-items-row.md).

## The cost

By the encoding, a cell that Debezium wrote grows by about 20 bytes. An equal row of a repeated snapshot is now a write, since its place must be kept. Speed was not measured.
