# compaction-during-first-read-loses-delete

Status: fixed
Rank: 2

A Debezium delete that was compacted away during the first read of a topic was missed.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

A lone tombstone from before the reading began was taken to have undone nothing.

## The fix

It now empties a value that lies before it in its partition. If the order is not known, or its key names no item, it starts a sweep, however old it
is.

## The test

`CompactedTopicTest.loneTombstoneFromBeforeTheFirstReadingEmptiesAnotherGroup`, and `TableHistoriesTest`, whose seeded histories must end equal to
their table (`COMPACTED`). The case's script waits for a consumer group that has members, and the connector no longer joins one. So it was run as a
copy that waits for the same offsets in the configured group.

## The cost

A poll with such a tombstone waits for staging, and reads those rows.
