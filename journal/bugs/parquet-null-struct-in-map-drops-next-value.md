# parquet-null-struct-in-map-drops-next-value

Status: open
Rank: 3

In a Parquet map of structs that begin with a list of lists, a null value makes its own row and some sound ones bad rows, with exit 1.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. The entry after the null one, in another row, lost its polygon, with exit 0.

## The cause

Hardwood 1.0.1's `PqMapImpl.resolveValueLeafIdx` steps through only the last level of offsets, so two levels down it asks another entry's leaf whether the struct is null. The typed getter, which mended lists, uses it too.

## The attempt

The silent loss is gone: in that shape, a row in which such a struct reads as null, or as holding nothing, is a bad row. Of 400 random nested schemas that PyArrow wrote, 388 were read rightly, 12 had such bad rows, and none had a wrong value.

The rows are still not read. By the library's source, every getter of a map's struct makes the same check, so a struct that it takes for null cannot be reached. Left to try: a release of the library that mends it, or assembling such columns from its column readers, which needs a second conversion of every Parquet type.

## The test

`testbed/open-bugs/parquet-null-struct-in-map-drops-next-value`, and `TypedRowsTest.structOfAMapThatMayBeMisreadAsNullIsABadRow` for the refusal.

## The cost

Those rows are refused until the column is exported as JSON text.
