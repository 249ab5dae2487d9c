# restore-without-database-opens-key-filter

Status: fixed
Rank: 1

After a restore that opened without its database, a key's filter on a `citext` field let forbidden items through.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes.

## The cause

Backups did not say which fields are folded, and only a connected source recorded that.

## The fix

From level 4 on, a backup has an entry `folded`. For an older backup, a key's negated values rule out their lower case too, until the source has made its record.

## The test

`FoldedFieldsTest.restoredValuesAreSpelledBeforeTheirSourceHasConnected`.

## The cost

A new kind of entry in backups.

## What remains

With a backup of 0.5.0, a search's own filter must be in lower case until the source has connected.
