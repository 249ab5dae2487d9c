# purged-history-deletes-item-after-restore

Status: open
Rank: 2

After a restore, MariaDB's `DELETE HISTORY` can delete a living item.

## Who found it, and how it showed

A tester, a model that wrote none of the code, with real Debezium.

## The cause

The mark of a system-versioned table is not in backups.

## The fix

None has been tried. Add the mark to `SavedSnapshots`.

## The test

Its case in `testbed/open-bugs/connectors`.

## The cost

None.
