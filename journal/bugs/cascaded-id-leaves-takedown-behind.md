# cascaded-id-leaves-takedown-behind

Status: fixed
Rank: 1

On MariaDB, an item whose id was updated lost its takedown if that followed by `ON UPDATE CASCADE`, though the table was accepted as right.

## Who found it, and how it showed

A model that wrote none of the code, with a script against real Debezium. The item was served unmarked under its new id for 99 seconds, until the next comparison.

## The cause

The list excused a foreign key to the item's own row, since rows that are deleted with their item need no event. It excused that key's action on update too.

## The fix

Only the delete is excused. A key that cascades an update is not listed, as the manual already said.

## The test

`DebeziumListTest.childrenMayBeDeletedWithTheirItemsRow`.

## The cost

Some object mappers give every foreign key that action. Before MySQL 9.6, such a table needs `ON UPDATE RESTRICT`, or `unchecked: true`, which keeps the comparison.
