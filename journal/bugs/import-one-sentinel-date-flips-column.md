# import-one-sentinel-date-flips-column

Status: fixed
Rank: 2

One "no end" date such as `999912312359` made `import` read a column of compact dates as 1976.

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

All 500 values were read as milliseconds, with exit 0. Likewise `03.04.2026` was 3 April beside `03.15.2026`.

## Cause

One value that was no date counted as proof that its column holds counts since 1970. Dotted dates were always read day
first.

## Fix

A column holds counts only if most of its different values cannot be dates. Dotted dates have evidence of their own.

## Test

`TypedRowsTest.oneOddCellDoesNotDecideItsColumn` and `dottedDatesFollowTheFilesOwnOrder`.
`digitsThatCouldBeADateOrACountAreNotGuessed` let one value against one decide, and now has two against one.

## Cost

Some files now need `--date-digits` or `--date-order`.
