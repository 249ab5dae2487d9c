# inherited-release-passes-edit

Status: fixed
Rank: 2

If a PostgreSQL table was replaced or rewritten, and a takedown was lifted before the connector had begun the new snapshot, the item's old text was served until the snapshot reached it.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. With 200,000 rows, a title that was only ever committed under a takedown was served for 5.6 s.

## The cause

A gap in the fix of [failover-release-passes-edit](failover-release-passes-edit.md). The release is in the old epoch's log, and the edit is in no log. A running connector staged the release before its check, every 3 s, noticed the new table.
After a stop the release is inherited, and `EarlyReleases` left inherited changes alone.

## The fix

- An inherited release announces the item's other groups too, at a version just above its own transaction. The snapshot's version, which was considered first, would have beaten later inherited changes, takedowns among them.
  A takedown in the same batch counts as one that is staged, and an inherited value in that batch does not spare its group the reading.
- Before a batch that may lift a takedown, `Session.requireSameTables` compares the tables' oids and files with those of the last check, in one query on the watch's connection. If they differ, the whole check runs at once.
  If that fails, the session ends, and the next epoch inherits the release.
- If the query gets no answer, the batch is staged, since a dying server's last takedowns and deletes may be in no other log. That served the old title in a test, so each release then announces its item's other groups.

## The test

`PostgresSnapshotTest.releaseDoesNotShowTheTitleOfAnEarlierTable` and `inheritedReleaseShowsNoInheritedTitleAndBeatsNoLaterTakedown`. `releaseShowsNoEarlierTitleIfTheTablesCannotBeLookedAt` failed without the last part. `vacuumBeforeAReleaseStartsNoEpoch` guards the other side.

## The cost

In a source with several tables of items, a batch that changes a group with a say in hiding waits for one round trip to the server. Batches that wait together share it. If the server freezes just then, they wait until the query times out.

## What remains

This was reasoned, not reproduced.
If one transaction both replaces the table and lifts the takedown, the log may deliver it before the catalog shows it, above all behind a synchronous standby.
