# complete-import-keeps-rows-from-truncation

Status: fixed
Rank: 3

A truncation kept the rows that a complete import had corrected, and asked about them.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, with real PostgreSQL and Debezium.

## The cause

The report blamed equal rows, but those are left alone. The case's rows differed by a trailing space, which an unquoted cell of CSV loses.
Any row that differs is replaced by a correction, which forgot the place of the row's event, and so its topic and table. Later snapshots and compacted topics took it for another writer's too.

## The fix

A correction at the stored version keeps that place in a mark of its own, `correctedAt`, which only truncations and reloads read.
Keeping `valueAt` would not do: the event, if it were read again, would conflict with the corrected value.

## The test

`KafkaTruncationTest.rowThatAnImportHasCorrectedGoesWithItsOwnTable`. The tester's case is right. No test covers the other sweeps.

## The cost

One more mark in format 8, of some 30 bytes in a corrected row. A row that only an import has brought is still another writer's.
