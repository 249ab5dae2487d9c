# unreadable-delete-and-insert-ends-item

Status: open
Rank: 2

While the schema registry lacks a table's new schema, a delete and an insert of one transaction erase the item's other groups.

## Who found it, and how it showed

A tester, a model that wrote none of the code, with real Debezium on MySQL, whose events it encoded in Avro, and a stand-in for the registry. It showed in 3 of 3 runs, with no mark.

## The cause

The delete cannot be read, but its tombstone's key can. `TopicReader` takes that for a tombstone whose delete compaction has taken, and stages it at once, past `MovedRows`.

## The fix

None was tried. Such a tombstone would have to wait with its delete's letter, and a replay would have to pair letters as `MovedRows` pairs events.

## The test

[Its case](../../testbed/open-bugs/connectors/unreadable-delete-and-insert-ends-item/show.py), which is expected to fail.

## The cost

None.
