# parquet-null-struct-in-map-drops-next-value

Status: fixed
Rank: 2

In a Parquet map of structs that begin with a list of lists, one null value made another entry's value be stored as null, with exit 0.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. The entry after the null one, in another row, lost its polygon.

## The cause

Hardwood 1.0.1's `PqMapImpl.resolveValueLeafIdx` steps through only the last level of offsets, so two levels down it asks another entry's leaf whether the struct is null. The typed getter, which mended lists, uses it too.

## The fix

In that shape, a row in which such a struct reads as null, or as holding nothing, is a bad row. Reading it rightly needs a fix in the library.

## The test

`TypedRowsTest.structOfAMapThatMayBeMisreadAsNullIsABadRow`

## The cost

Those rows, some of them sound, are refused until the column is exported as JSON text.
