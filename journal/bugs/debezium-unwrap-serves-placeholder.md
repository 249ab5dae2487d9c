# debezium-unwrap-serves-placeholder

Status: fixed
Rank: 2

Behind Debezium's unwrap transform, its placeholder was served as text, and dates were in 1970.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes of 0.4.0.

## The cause

Only envelopes were checked for either.

## The fix

`RowValues` reads both forms, with their schemas. A placeholder without an envelope, and a count of an unknown unit, are dead letters. See [one table of conversions](../one-table-of-conversions.md).

## The test

`RowValuesTest`

## The cost

A plain event cannot give a time within 50 minutes of the start of 1970 as a number other than 0.
