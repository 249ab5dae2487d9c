# parquet-null-in-nested-map-gets-other-value

Status: fixed
Rank: 2

In a Parquet map of nested lists, a null value was imported as a number from another row.

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

`{"x": null}` was stored as `{"x": 2}`.

## Cause

When a map's nested value is null, the reader's untyped getter goes on to the leaf column, at an index that is right
only one level deep.

## Fix

`ParquetTable` walks the schema with the value, and uses the typed getter for a list or a map.

## Test

`TypedRowsTest.nullInAMapOfNestedListsStaysNull`.

## Cost

Nothing.

## What remains, and what was tried

Asking the entry `isValueNull()` first changed nothing: it looks at the same wrong index.
