# generated-column-lifts-takedown

Status: fixed
Rank: 1

Through Debezium, any update emptied a generated column of PostgreSQL, and so served soft-deleted rows.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on release 0.6.0 with real Debezium.

## The cause

The snapshot has generated columns and the stream does not. A missing column was read as an empty one.

## The fix

A row that lacks a column which its table had before is a dead letter (`VanishedColumns`), and `sources check` names the column. See [the design](../evidence-in-rows.md).

## The test

`RealRowsTest.generatedColumnIsNotEmptiedByAnUpdate`, which also follows the remedy, and two tests in `DebeziumRowsTest`.
