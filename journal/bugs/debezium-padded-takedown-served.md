# debezium-padded-takedown-served

Status: fixed
Rank: 1

Through Debezium, a takedown in a `char(n)` or `citext` column hid nothing.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes of 0.4.0.

## The cause

Only the PostgreSQL connector and SQL lookups respelled such values.

## The fix

`Takedowns` respells them for every way in. See [one table of conversions](../one-table-of-conversions.md).

## The test

`RowValuesTest.takedownHidesHoweverItsColumnSpellsIt`

## The cost

A listed value hides in any case, unless the source says that case counts.
