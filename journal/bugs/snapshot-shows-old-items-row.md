# snapshot-shows-old-items-row

Status: open
Rank: 2

Unless both tables name a `life`, a new item can show the old item's row of another table around a Debezium snapshot or after compaction, until that row's own delete is read.

## Who found it, and how it showed

A model, with the random workload on real Debezium. Without a `life`, 43 to 72 of its 300 ids show such a row at some time in a run, and with one none.
The run also truncates the tables, and loses deletes in its moves. The count is not split by cause.

## The cause

A snapshot's row does not say when it was inserted. Take an owner's row that a snapshot changes, and another table's row from before it, after which both topics are silent.
Either the item was edited, and the other row is right, or it was deleted and inserted again, and Debezium has not sent the two deletes yet. The events are the same.
To withhold the row, or to name its source, would do so for ever in the first case, after each edit that a snapshot mends on a quiet table.

An incremental snapshot's row has Connect's time, and a lone tombstone has none. So neither shows whether the other table's row came before the delete.

## The fix

There is none for a source without a `life`. If the row's delete is in its topic, the row goes within 5 seconds, or replies name its source. Only a delete that Debezium has not sent is missed in silence, like any other change that it holds back.

Two parts are mended. The owner's delete that came behind the snapshot's new item left no mark unless the old row was already there, so that row landed when it came later.
And MySQL dates a snapshot in whole seconds, so a row that was staged before a delete of the same second outlasted it, though the positions showed their order. They now decide.

What is left is of two kinds:

| The owner's delete | Why the row shows |
|---|---|
| Is lost, or comes after the new item's row | The id's events did not arrive in order. This is the proof above. |
| Comes in order, but a blocking, repeated or incremental snapshot may have read the other row after it, or the delete is a lone tombstone | In doubt the row is kept. That is a guess. |

For a blocking or a repeated snapshot the guess could be avoided, since the other table's stream will bring either the row's delete or its insert. The group could be pending until then.
That is not built. MySQL logs no cascade, so such a group could stay pending for good. Dropping the row instead would let a read go back, if it was the new item's.

## The test

`SnapshotLivesTest` and `RoundedSnapshotTest` have the mended parts. With a `life` in each table, `ModelDatabaseTest` and `DebeziumRandomTest` allow no such read.

## The cost

An old item's counts show on the new one for that time.
