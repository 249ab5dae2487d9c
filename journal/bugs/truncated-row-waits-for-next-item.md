# truncated-row-waits-for-next-item

Status: fixed
Rank: 2

If a table was truncated while one of its rows waited for an item with a reused id, that item was served with the row for good, and no reply said so.

## Who found it, and how it showed

`DebeziumRandomTest.indexFollowsPostgres`, once: after `TRUNCATION_OF_A_GROUP`, b3 kept its stats. The item and its stats were inserted 300 ms before the truncation.
Release 0.6.0 has the same code. It shows more often now, since a new item waits for its takedowns' topics while its other rows go ahead.

## The cause

There were two, and each is shared by the sweeps of snapshots, compacted topics and imports.

- A sweep's withdrawal names no life. On a tombstone, `QuotedLives` dropped every such write to a value of the next item.
- Beside a living earlier item, the waiting value is marked as owed, and the withdrawal named that debt. If the next item came between the sweep's look and its write, the debt was gone, and the withdrawal lost.

## The fix

On a tombstone, a withdrawal without a version of its own is decided in the life of the value that it has examined. This changes a write rule, so it holds from `upgrade finish` on.
A lookup's 404 is left as it was, since its version may count in an earlier life. `Sweep.examined` names the value itself if that only waits, also for the comparison with the database.

## The test

`KafkaTruncationTest.rowThatWaitsForItsItemIsTruncatedToo` forces both orders. The two tests after it have a row that arrives after the sweep, and a takedown, which must stand.

## The cost

None.
