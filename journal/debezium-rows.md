# Debezium's rows

Release 0.5.0 had 26 known bugs in how it read Debezium. Most came from a guess: that a delete ends an item, that equal keys are one row, or that a snapshot is whole.

## The rule

Each event has one of three ends. It takes effect if the events prove what it means. Its row is withheld if they may yet prove it. If they never can, a new source is refused, and one in force has a gap.

- Rows of different tables or keys are different rows, and stored ones are still found: `ChildKeys`, `FormerIds` and `SharedKeys`.
- A delete and an insert may be one update: `MovedRows`.
- A sweep needs a whole snapshot, and spares what is newer: `SnapshotLog`, `SnapshotEnds` and `TopicReload`.
- A row in doubt gets a hold, like a dead letter's but with a fixed stamp: `WithheldRows` and `RowsInQuestion`. That needed no new format. A node of 0.5.0 shows such an owner as pending, and not as hidden.

## Where the rule was narrowed

"A delete and an insert that name the same life are one update" cannot hold without a bound. No event marks the end of a transaction, and a delete must some time drop its item's values.
So a delete waits for two quiet seconds, and in a table that may be partitioned for a later change too. Where both keys hold the id, the headers decide and no time matters.

The code that infers reused ids and searches topics for deleted rows stays, since sources that are in force must go on reading. An id outside the key is not refused, because no snapshot shows a table's replica identity.

## What was considered, and not built

| Design | Why not |
|---|---|
| Tombstones that keep the other groups for a later insert | Deleted values would stay on disk and in backups. |
| Applying a waiting takedown at once | The older changes after it would then be served, and reads would go back. |
| The table's name in every child's key | A rename, and every row of 0.5.0, would be lost to its events. |
| Each record key's id in staging | It is a second row for each item, with its own part in backups and erasure. It would turn the gap of `FormerIds` into a right answer, and is the next step there. |
| Comparing a delete's old row with the stored value, for deferrable keys | Two rows may have equal fields, and a partial old row looks like another one. |

## What failed

The first version released a row's hold before any batch that had a harmless change of that row. With a delete and the next item's insert in one batch, the deleted item showed again for a moment.
`DebeziumRandomTest` found that. Now only a row's first change decides.
It also found that a hold kept an old life's verdict for the next item. A release now ends such a value.
After a crash, a row's earlier events released its hold before its delete was read again. Such a hold now stays until the reader has caught up.
And it found that a move with a snapshot was taken for a failover that had lost transactions. A snapshot's row now clears its partition's GTIDs.

## Leads that needed no change

These were settled by reading.

- A renamed source forgets its epoch and floors. But it reads its topic anew, and so meets the same moves and truncations. If those have expired, its first read needs a reload.
- An owner without lives no longer passes `upgrade finish`. It can still be restored, or get other groups later, so `OldItemsRows` and `OtherWritersValues` stay. A gap in their place would close clusters that have lost nothing.
