# edit-after-move-erases-other-groups

Status: fixed
Rank: 1

An edit soon after a row's move between partitions erased the item's other groups.

## Who found it, and how it showed

A tester, a model that wrote none of the code, with real Debezium on PostgreSQL. Of 40 items, 8 to 11 lost a group that was written over HTTP.

## The cause

The move's delete and insert lie in different partitions of the topic. If one batch had the insert first, `MovedRows` judged the delete by a cell that was read before that batch, and let it wait. The row's next event then had it staged.

## The fix

The batch's own inserts count as the cell's does.

## The test

`MovedRowsTest` reads the partitions in every order, in batches of four sizes.

## The cost

None.
