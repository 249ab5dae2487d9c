# restore-fails-on-deep-or-escaped-value

Status: fixed
Rank: 1

One legal value from a connector, 63 deep or full of control characters, made every backup unrestorable.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

`restore` exited 1 with "nesting depth (65) exceeds the maximum", or "a line may have at most 4194304 bytes".

## The cause

A backup puts a value two levels down in a line, escaped, and that line was read with a user's limits.

## The fix

Backups have a parser of their own, with room for those levels and no limit on a line but the request's. It also takes the `Infinity` that 0.3.0
stored for a Kafka event's `1e999`, which would have stopped a restore in the same way.

## The test

`SavedCellsTest.valuesAtEveryLimitComeBack`, and `RestoreTest.largestValuesAndLettersComeBackAndNoRowThatWasTakenDownSince` with a real table

## What it cost

Nothing.
