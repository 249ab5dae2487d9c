# dropped-mysql-table-keeps-its-rows

Status: fixed
Rank: 2

After a dump was loaded over a MySQL table, the rows that the dump lacked stayed served.

## Who found it, and how it showed

A model that wrote none of the code, with a script against real Debezium.

## The cause

Debezium sends no event for the rows of a dropped table, and nothing read the table back.

## The fix

The comparison withdraws them. It starts within five seconds of the table's replacement, which the catalog shows. See [the comparison](../comparison-with-the-database.md).

## The test

`ComparisonTest.rowsThatALoadedDumpLacksAreWithdrawnUnasked`.

## The cost

It needs `database`. A source that says `unchecked: true` without one keeps such rows.
