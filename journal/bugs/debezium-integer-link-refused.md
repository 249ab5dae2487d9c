# debezium-integer-link-refused

Status: fixed
Rank: 3

Through Kafka, an integer could not fill a keyword, and so no link.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes of 0.4.0.

## The cause

Events and HTTP lookups had almost no conversions.

## The fix

They share those of the connector. See [one table of conversions](../one-table-of-conversions.md).

## The test

`ColumnTypesTest.debezium`

## The cost

None.
