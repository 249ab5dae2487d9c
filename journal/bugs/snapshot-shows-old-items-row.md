# snapshot-shows-old-items-row

Status: a limit
Rank: 2

Unless both tables name a `life`, a new item can show the old item's row of another table if the owner's delete event is lost or late, or nothing orders the two, until that row's own delete is read.

## Who found it, and how it showed

A model, with the random workload on real Debezium. Without a `life`, 43 to 72 of its 300 ids show such a row at some time in a run, and with one none.
The run also truncates the tables, and loses deletes in its moves. The count is not split by cause.

## The cause

Another table's row was judged against the owner's delete by its time, and a snapshot's row has no exact one.
A blocking or repeated snapshot is dated by its start, and an incremental one by Connect's clock. In doubt the row was kept, which was a guess.

## The fix

**A snapshot's row that its connector sent before the delete ends with the item.** If the next item has a row, it was inserted after the delete, so the stream will still bring it. A takedown binds as before.

`Sent` holds the connector's name, Connect's time and the stream's position, and all three must agree. Positions alone would mislead after a move of the database, or across two databases. Times alone would mislead for a copy of the delete.

There is one exception. A blocking or repeated snapshot's row may be staged before the delete, be ahead of its stream, and have been read after the delete's time.
It may be the next item's, and has been served. So it stays until its stream reaches it, and ends then if that change is from before the delete. That also covers MySQL's unlogged cascade.

Until then, three histories have the same events: the row, the delete and the insert. Each possible answer is wrong in one of them.

| Answer | The history in which it is wrong |
|---|---|
| No row (built, commit 7f197bca, with a digest to keep older changes out) | The row is the next item's, and the stream is late. The model passed 420 seeds, but on real Debezium a read went back for 3 of 300 ids |
| Pending (not built) | The snapshot mended a lost insert of the next item's row. No event ever ends the wait |
| **The row** (chosen) | The row is the old item's |

The stricter model also found two late deletes that ended nothing: one that names an older life, and one for which PostgreSQL's next insert had waited. Both are mended.

## What is left

Each case has two histories with the same events. In the first the row is the old item's. In the second it is right, and no later event would bring it back.

| Case | First history | Second history |
|---|---|---|
| The owner's delete is lost, or comes after a snapshot's new item. The id's events did not arrive in order | The item was deleted and inserted again | The item was edited |
| Compaction left only the delete's tombstone, which has no time and no position. The row is later than the owner's last change that was read | Row, delete, insert | Delete, row, insert |
| The exception above, until the stream reaches the row or deletes it | It was read before the delete | It was read after the insert |
| Both changes are in one of MySQL's compressed transactions | Row, delete, insert | Delete, insert, row |
| An incremental snapshot's row comes from another connector, whose log may be another | It was read before the delete, and sent late | It was read afterwards, and mends a lost insert |

A blocking or repeated snapshot by another connector goes by its start, so there the clocks must agree.

## The test

`ModelDatabaseTest` now allows no item to show the stats of one whose delete event has been staged, except in compressed transactions and while the row is ahead of its stream.
Before the fix, and without that last exception, ten setups failed by seed 7. It also plays unlogged cascades, with no lost events. `SnapshotLivesTest` and `RoundedSnapshotTest` have the parts that were mended earlier.

## The cost

By the encoding, about 20 bytes for an id that Debezium has deleted, and for each row outside the owner's table whose last event is of a later snapshot.
