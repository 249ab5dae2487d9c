# csv-one-cell-multiplies-by-1000

Status: fixed
Rank: 2

One cell with a decimal comma made a comma-separated file's `4.125` mean 4125.

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

4,999 of 5,000 ratings were a thousand times too large, with exit 0.

## Cause

One clear value was taken as proof for the whole file, ahead of the delimiter. The order of dates was settled in the
same way.

## Fix

`Evidence` needs the clear values of the sample to agree, and to be ten, or as many as the doubtful ones. Decimal commas
never overrule a format that implies the point: the import stops and names `--decimal`.

## Test

`TypedRowsTest.oneOddCellDoesNotDecideItsColumn`.

## Cost

Some files that were read by little evidence now need a flag.
