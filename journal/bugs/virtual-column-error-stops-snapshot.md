# virtual-column-error-stops-snapshot

Status: fixed
Rank: 3

One row whose mapped virtual column could not be computed stopped the snapshot.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

On PostgreSQL 18, with `likes / views` and no views: 0 of 1,000 items, and an error that named no row.

## The cause

The snapshot tried the same query again, whatever its error.

## The fix

`TableReader` halves a refused page, and reads a lone row column by column. The value that the server refuses is unreadable, so the row is a dead letter.
That also ends the hold-up by a value with no UTF-8 form in `EUC_JP`.

## The test

`PostgresHardRowsTest.rowThatTheServerCannotGiveIsOneLetterOfASnapshot`, by way of `EUC_JP`, which older servers have too.

## The cost

Some tens of queries for each such row.

## What was weighed

A smaller `limit` alone is not enough: a plan that sorts may compute the column for every row, and the wrong row would be blamed.
