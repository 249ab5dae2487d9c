# resumed-snapshot-false-letters

Status: fixed
Rank: 3

A snapshot that resumed after a crash made dead letters of sound rows.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

64 and 73 letters said that a version was stored with other content.

## The cause

A snapshot counts on a changed row having a higher stored version, but an announced change raises only the owed one.

## The fix

`Rivals` takes such a tie as superseded if a higher version is owed, or if the row was read from its table for a change of the log.

## The test

`PostgresHardRowsTest.resumedSnapshotMakesNoLetterOfARowThatHasChanged`.

## The cost

None.
