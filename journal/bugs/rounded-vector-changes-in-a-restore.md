# rounded-vector-changes-in-a-restore

Status: fixed
Rank: 2

A vector with a `precision` could come out of a restore with other bytes, so that its resend was a `conflict`, or could be refused by the restore.

## How it showed

An independent tester, a model, wrote `[0.5, -1e-9]` to a `half` field, restored a backup, and sent the line again. By arithmetic, one in 4,000 unit vectors of 768 numbers has such a number.
A `byte` vector whose largest number was 2^-14 was acknowledged, and then kept the restored cluster closed.

## The cause

Rounding came after the checks, and made values that reading does not give back. Reading turns -0.0 into 0.0, but a tiny negative number was rounded to -0.0.
Narrowing a double to a float did the same, below 1e-45. And a `byte` vector's largest number is rounded down, which could take it below the limit.

## The fix

What is stored must read back as itself. Rounding and narrowing give no -0.0, and the lower limit applies to the rounded number.

## The test

`SavedCellsTest.roundedVectorsComeBack` and `vectorThatRoundingWouldTakeOutOfItsRangeIsRefused`. The test of rounding twice had left out the JSON between the two.
