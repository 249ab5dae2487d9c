# key-change-of-owner-row-drops-other-groups

Status: fixed
Rank: 1

An update of a key column, or a move between a table's partitions, erased the item's other groups.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with real Debezium.

## The cause

Debezium sends a delete and an insert, and the delete was staged as the item's end.

## The fix

`MovedRows` drops a delete whose new key has the same id. Any other delete that may be half of an update waits for its insert, with its item hidden.
What remains: such a delete is final after two seconds without an event of its transaction. With `connect`, `ConnectOutages` prolongs that while Debezium is down. An insert that comes later still starts a new item, and so does a soft delete that is undone. See [Debezium's rows](../debezium-rows.md).

## The test

`DebeziumKeysTest.updateOfAKeyColumnKeepsTheOtherGroupsHoweverLateItsInsertIs`, `rowThatMovesBetweenPartitionsIsTheSameItem` and `changedKeyThatLacksTheIdKeepsTheOtherGroups`

## The cost

Under lives or `reuses_ids: false`, an owner's delete takes three reads and a hold more, and leaves its tombstone two to three seconds later. A partition with such deletes is not lent to other readers.
