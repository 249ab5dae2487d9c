# new-primary-key-keeps-deleted-children

Status: fixed
Rank: 2

After a child table got another primary key, deleted children stayed and updated ones doubled.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with real Debezium.

## The cause

A child's key ignored its columns' names.

## The fix

`ChildKeys` makes the former key from the row's columns, and moves the child. A delete that does not show them is a gap. See [Debezium's rows](../debezium-rows.md).

## The test

`DebeziumKeysTest.childrenMoveToTheirTablesNewKeyOrAreAGap`

## The cost

With the default replica identity, such a migration needs a snapshot. Its sweep leaves a deleted block standing until `sources resume`, as every sweep does, since the delete showed nothing that names that block.
