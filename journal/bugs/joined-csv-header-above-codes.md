# joined-csv-header-above-codes

Status: fixed
Rank: 2

In joined CSV files with numbered ids, a later header `rank,name,ID` above `1,Germany,DE` was imported as a row, and the rows below it were misread.

## Who found it, and how it showed

A tester, a model, noted it as a lead. On real processes the import stored an item `rank`.

## The cause

The fix of [csv-word-id-taken-for-header](csv-word-id-taken-for-header.md) excused a row if the next one had a number where the ids were, and a code under `ID`. It did not ask whether that row continues the table.

## The fix

The excuse does not hold if the next id is no higher than the last, and either is the file's first id again, or the column has had values and never a code.

Either sign without the falling id would refuse a plausible file, such as `9,n/a`, `home,ID`, `10,HU`. Where the numbers rise, the file is still read as one table: see [joined-csv-header-among-word-ids](joined-csv-header-among-word-ids.md).

## The test

`TypedRowsTest.headerIsNotExcusedByCodesIfTheIdsBeginAgain`, and `wordIdIsAnItemIfIdsRiseOrItsColumnMayHoldCodes` for the other side.

## The cost

A file whose first word id is also its column's first code, `ID`, and whose next id falls, as in `9,n/a`, `home,ID`, `8,HU`, stops with a message that names the way out.
