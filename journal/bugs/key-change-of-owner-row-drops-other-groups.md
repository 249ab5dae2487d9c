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
Such a delete was at first final after two seconds without an event of its transaction, so a stall between the halves still lost the groups.
A partitioned table's key has more columns than the id. Its delete now waits until the topic shows a later change, or for five minutes. With `connect`, `ConnectOutages` prolongs either wait while Debezium is down.
Some bound must stay, since no event ends a transaction and a true delete must drop its item's values. A soft delete that is undone starts a new item. See [Debezium's rows](../debezium-rows.md).

## The test

`DebeziumKeysTest.updateOfAKeyColumnKeepsTheOtherGroupsHoweverLateItsInsertIs`, `rowThatMovesBetweenPartitionsIsTheSameItem`, `halvesOfAMoveWaitThroughAStall` and `changedKeyThatLacksTheIdKeepsTheOtherGroups`

## The cost

Under lives or `reuses_ids: false`, an owner's delete takes three reads and a hold more, and leaves its tombstone two to three seconds later. In a quiet table of PostgreSQL with a key of several columns, the item is hidden for five minutes before that. A partition with such deletes is not lent to other readers.
