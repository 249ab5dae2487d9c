# debezium-jsonb-list-is-one-keyword

Status: fixed
Rank: 1

A `jsonb` list from Debezium became one keyword, so filters and `hide_when` missed it.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes of 0.4.0.

## The cause

JSON was parsed only for fields that are not words.

## The fix

JSON is parsed for every field. See [one table of conversions](../one-table-of-conversions.md).

## The test

`ColumnTypesTest.debezium`

## The cost

An object no longer fills a keyword.
