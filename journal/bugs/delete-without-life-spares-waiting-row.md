# delete-without-life-spares-waiting-row

Status: fixed
Rank: 2

If another table's row waited for its item's life, PostgreSQL's delete of that row was lost, and the new item showed the row for good.

## Who found it, and how it showed

`ModelDatabaseTest`, once it had repeated snapshots and a `life` in both tables, before 0.5.0 was released.

## The cause

Without `REPLICA IDENTITY FULL` a delete names no life, so the tombstone took it for the old item's.
The same runs showed that a row which quoted a life, and lost to the tombstone, threw an exception in the write rules, for want of a version to answer with.

## The fix

A database's delete that names no life counts for the row that waits, and the log orders the two. A row that loses is answered with the tombstone's version.

## The test

`SnapshotLivesTest.deleteThatNamesNoLifeEndsARowThatWaitsForItsItem`, and `ModelDatabaseTest` with both lives.

## The cost

None.
