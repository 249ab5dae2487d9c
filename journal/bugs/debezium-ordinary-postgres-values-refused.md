# debezium-ordinary-postgres-values-refused

Status: fixed
Rank: 3

Through Debezium, infinities, NaN and a NULL in an array were dead letters.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes of 0.4.0.

## The cause

Debezium had conversions of its own.

## The fix

It shares those of the connector. See [one table of conversions](../one-table-of-conversions.md).

## The test

`ColumnTypesTest.debezium`

## The cost

None.
