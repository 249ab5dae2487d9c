# child-keys-of-two-tables-collide

Status: fixed
Rank: 1

Children of two tables with equal keys overwrote each other, which lifted a block.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with real Debezium.

## The cause

A child's key had only the values of its key columns.

## The fix

`ChildTables` numbers each table and key that has filled a group, and all but the first add their number to their keys. `ChildKeys` still finds rows that 0.5.0 stored, or that came before a rename. It begins at level 4. See [Debezium's rows](../debezium-rows.md).

## The test

`DebeziumKeysTest.childrenOfTwoTablesWithEqualKeysStayApart` and `childrenOfARenamedTableAreStillFound`

## The cost

A group that has had several tables reads its rows before each batch, and is not lent. Children that 0.5.0 overwrote need a snapshot.
