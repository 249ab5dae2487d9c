# update-in-added-child-table-lifts-other-tables-block

Status: fixed
Rank: 1

An update in a child table that was added later overwrote another table's block.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, before 0.6.0 was released. It showed on real processes, with real Debezium.

## The cause

`ChildKeys` took a table that changes an unknown row, beside a quiet one, for that one renamed.

## The fix

While both topics are listed, only an event that names the same item is taken for the stored row, and never if that hides. A delete that names no item is a gap. See [Debezium's rows](../debezium-rows.md).

## The test

`DebeziumKeysTest.updateInAnAddedTableLeavesTheOtherTablesChild`

## The cost

After a rename, the former topic should leave the source.
