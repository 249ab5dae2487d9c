# purged-history-deletes-item-after-restore

Status: fixed
Rank: 2

After a restore, MariaDB's `DELETE HISTORY` can delete a living item.

## Who found it, and how it showed

A tester, a model that wrote none of the code, with real Debezium.

## The cause

The mark of a system-versioned table is not in backups.

## The fix

`SavedSnapshots` holds the column that ends the period.

## The test

`DebeziumKeysTest.purgeOfHistoryDeletesNothingAfterARestore`

## The cost

One more key in a backup.
