# parquet-nested-name-shadows-column

Status: fixed
Rank: 1

A Parquet struct member with a wanted column's name was read in its place, so data was dropped or the file refused.

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

`rating: struct<rating, votes>` lost `votes`, with exit 0.

## Cause

The reader takes a bare name in a projection for the first leaf of that name at any depth.

## Fix

If any nested name is a wanted one, all columns are projected.

## Test

`TypedRowsTest.nestedMemberDoesNotStandInForAColumnOfItsName`.

## Cost

Such a file has its other columns decoded too.
