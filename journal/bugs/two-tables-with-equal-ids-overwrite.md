# two-tables-with-equal-ids-overwrite

Status: fixed
Rank: 2

Two Debezium tables with equal ids replaced and deleted each other's items.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on release 0.6.0 with real Debezium.

## The cause

Nothing asked whether the tables of one group have ids in common.

## The fix

A change that gives a group a further table is refused unless its sources state `shared_ids` (`GroupWriters`).

## The test

`GroupWritersTest.severalTablesOfOneGroupMustSayWhetherTheyShareIds`, and `RealRowsTest.tablesWithEqualIdsAreRefusedUntilEachHasIdsOfItsOwn` for the remedy.
