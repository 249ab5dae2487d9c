# two-moves-in-backlog-erase-other-groups

Status: fixed
Rank: 1

Two moves of a row in one backlog erased the item's other groups.

## Who found it, and how it showed

A tester, a model that wrote none of the code, with real Debezium on MySQL and PostgreSQL. Of 40 items, 8 or 9 lost a group after a restart.

## The cause

`MovedRows` staged a waiting delete at any event of its item but its own insert. That could be the next move's insert, or an earlier change from another partition.

## The fix

An earlier change from another partition waits with the delete, and is dropped if it is itself half of a move.
Under `reuses_ids: false`, and for takedowns, any later insert ends the wait as an update if the row can have had another key meanwhile.

With lives, a delete that does not show its life may still be staged if the id has had an earlier item, and the insert of a later move was read before it. That was read, and not run.

## The test

`MovedRowsTest`, as for [the edit after a move](edit-after-move-erases-other-groups.md). It has no takedowns.

## The cost

An application that says `reuses_ids: false`, and yet uses an id again within the wait, now keeps the old item's groups if its key has several columns.
