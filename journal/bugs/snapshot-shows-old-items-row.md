# snapshot-shows-old-items-row

Status: fixed
Rank: 2

Unless both tables name a `life`, a new item showed the old item's row of another table in unmarked replies, if the owner's delete event was lost or late, or nothing ordered the two.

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

## What the events cannot decide

Each case has two histories with the same events. In the first the row is the old item's. In the second it is right, and no later event would bring it back.

| Case | First history | Second history |
|---|---|---|
| The owner's delete is lost, or comes after a snapshot's new item. The id's events did not arrive in order | The item was deleted and inserted again | The item was edited |
| Compaction left only the delete's tombstone, which has no time and no position. The row is later than the owner's last change that was read | Row, delete, insert | Delete, row, insert |
| The exception above, until the stream reaches the row or deletes it | It was read before the delete | It was read after the insert |
| Both changes are in one of MySQL's compressed transactions | Row, delete, insert | Delete, insert, row |
| An incremental snapshot's row comes from another connector, whose log may be another | It was read before the delete, and sent late | It was read afterwards, and mends a lost insert |

A blocking or repeated snapshot by another connector goes by its start, so there the clocks must agree.

## The rule for the rest

The row is still served, but no longer in silence. **Once anything but the log has decided an item's fate, replies name the owner's source, until the configuration has lives or `reuses_ids: false`.**
It is the gap that compaction already opened. `OldItemsRows` opens it before it stages a later snapshot's row that differs from the stored item, a lone tombstone or a withdrawal.
It also opens it before a row can show that the log does not order against the id's delete ([below](#the-mark-comes-first)).

| Option | Verdict |
|---|---|
| Refuse such a configuration | Not built. It is right for as long as only the log speaks, which may be for good, and a cluster's first configuration cannot be refused |
| Name the source only until the other table's stream has passed | Not built. A quiet topic never shows that |
| Name it at any reuse | Not built. It needs a read for each insert, marks reuses that the log orders, and misses those that a snapshot hides |
| Name it when a snapshot changes a *stored* item | Built. The model failed at seeds 385 and 404: a snapshot brought an item ahead of its stream, and an earlier item's row followed |
| The same, also when it brings one | Chosen |

The price is one line of configuration after a first repair, truncation or backfill by snapshot. Until the gap opens, such sources also read each delete's item back. That was not timed.
Values of other writers have [a narrower rule](lost-delete-keeps-other-writers-value.md).

A whole snapshot or a complete import used to end that gap, though neither says whose a value is. Now only the configuration does.

## The mark comes first

The first fix left three moments in which the row showed and the mark did not.

| The moment | Now |
|---|---|
| The other table's connector read each row back after writing it. A read beforehand would race with the owner's delete | Staging refuses such a row while its event `needsOrder`, in the step that would apply it. The connector opens the gap and sends it again. That also spares the read of each of MySQL's rows |
| The gap was durable, but a gateway hears of it only with its next heartbeat, or not at all if it is cut off | The connector waits 5.25 s, once for each gap. A gateway that has not heard by then has no fresh proof of the source, and names it as behind |
| A read took its marks when it began, and then waited for a token | It adds the gaps that are open at its end |

A row that is staged before the delete is still found by reading back. That is early enough, since it shows only with the next item, which waits for the delete's call.
Asking every gateway would be quicker than the wait, but needs the wait anyway for one that does not answer. It was not built.

## The test

`ModelDatabaseTest` allows an earlier item's stats only for an id whose own events have opened the gap, or after compaction. That held for 3,000 seeds in each of 19 setups.
`OldItemsRowsTest` has the connector's part. The older check below failed at two later seeds, for ids that were marked by then. The suite now runs both.

| Seed | Cause |
|---|---|
| 930 | The product's. A snapshot's row overtook a delete that was waiting behind an earlier one. Only an overtaking *insert* let a late delete end the old item's rows, so a row that MySQL's cascade had taken stayed. A snapshot's row now does too |
| 539 | The model's. Before PostgreSQL's first commit, it gave an incremental snapshot's row a stream position past writes that were not committed, and so not streamed |

After both mends, 1,500 seeds in each of 20 setups failed that check once: MariaDB with a life in the owner alone, at seed 1293, for a marked id.
A delete that only the next life implied had replaced the mark of the real one, so the stream's own insert no longer ended a snapshot's row of the old item.
The real delete's time and position were still stored, so such a change is now compared with those too. The suite runs that seed as well.

`ModelDatabaseTest` now allows no item to show the stats of one whose delete event has been staged, except in compressed transactions and while the row is ahead of its stream.
Before the fix, and without that last exception, ten setups failed by seed 7. It also plays unlogged cascades, with no lost events. `SnapshotLivesTest` and `RoundedSnapshotTest` have the parts that were mended earlier.

## The cost

By the encoding, about 20 bytes for an id that Debezium has deleted, and for each row outside the owner's table whose last event is of a later snapshot.
