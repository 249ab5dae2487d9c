# unreadable-delete-and-insert-ends-item

Status: fixed
Rank: 2

While the schema registry lacks a table's new schema, a delete and an insert of one transaction erase the item's other groups.

## Who found it, and how it showed

A tester, a model that wrote none of the code, with real Debezium on MySQL, whose events it encoded in Avro, and a stand-in for the registry. It showed in 3 of 3 runs, with no mark.

## The cause

The delete cannot be read, but its tombstone's key can. `TopicReader` takes that for a tombstone whose delete compaction has taken, and stages it at once, past `MovedRows`.

## The fix

A tombstone after an unreadable event of its key becomes a letter too, and so does a waiting delete before one. A replay sends such deletes after their row's other letters, and `ReplayedDeletes` drops one whose row has gone on. See [the design](../unread-events.md).

## The test

`UnreadEventsTest.unreadDeleteAndInsertAreOneUpdateThoughEachIsReplayedAlone`, and `UnreadHistoriesTest`.

## The cost

An unreadable delete leaves two letters, and its item is hidden but not deleted until their replay.
