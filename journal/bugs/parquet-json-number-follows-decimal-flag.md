# parquet-json-number-follows-decimal-flag

Status: fixed
Rank: 2

The number `1.234` in a Parquet column of the JSON type was stored as 1234 under `--decimal comma`.

## Who found it, and how it showed

A tester, a model, noted it as a lead. It repeated on real processes with a file from PyArrow, and the import exited with 0.

## The cause

`TypedRows` left such a column's numbers as text, so they were read like a CSV cell.

## The fix

For a number field or a version, a JSON number is read as JSON defines it. The flag still applies to the column's strings, such as `"1,5"`.

## The test

`TypedRowsTest.jsonNumberInParquetHasADecimalPointWhateverTheFlag`

## The cost

None.
