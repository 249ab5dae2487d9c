# debezium-incremental-snapshot-hides-all

Status: fixed
Rank: 2

With `source.lsn` as the version, a Debezium incremental snapshot took every item out of search.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

Its rows have no position, so each was a letter with a hold.

## The fix

Such a row is put at the stored version, or at 0 if there is none. Staging then tells an equal row, one that adds a field, and one that differs. Only
the last is a letter.

## The test

`EventsTest.incrementalSnapshotWithholdsOnlyTheRowsThatDiffer`.

## The cost

A poll with such rows waits for staging, and reads them.
