# compacted-reinsert-keeps-old-groups

Status: fixed
Rank: 2

If compaction takes an item's unread delete, and leaves the next insert or an update with a higher version, the new item keeps the old one's other groups.

## Who found it

The fixer of the Kafka finds, a model, by reading. Its case then showed it on real processes, with events that the script writes.

## How it showed

The new item was served with the old one's review.

## The cause

Nothing that is left in the topic says that the row is new.

## The attempt

[An earlier fix](compaction-hides-reinsert-or-new-id.md) covers an update with a lower version. For the rest, two histories leave the same records at the same offsets, and need opposite results:

| What is left | The item is new | The item is the same |
|---|---|---|
| An update | delete, tombstone, insert, update | four updates |
| An insert | delete, tombstone, insert | two updates, a `TRUNCATE` that Debezium skips by default, and the reload's insert |

No field tells them apart. `before` is the row's previous state in either life, and `lsn`, `txId` and `sequence` place the event in the database's log, not in its row's history. The tombstone has the row's key, so it is compacted too.

Nor does anything beside the records. The hole is as long in either history, and the broker keeps no record of what it compacted. A lookup gives the row as it is now,
which is the same in both. Any rule is a function of these inputs, so it treats both histories alike: it keeps a dead item's values, or destroys or hides a live one's.

Ending the item at such an insert was built, and undone: [it destroyed acknowledged values](reload-after-compaction-wipes-groups.md). Withholding would hide every row that was written twice in a compacted backlog,
and nobody could say which to release. A `min.compaction.lag.ms` above the longest outage prevents it.

## The fix

The records cannot tell the two histories apart, so since 0.5.0 the source names a column that can: [a life](../lives.md). A row of a newer life ends the old item.
`config apply` refuses a new compacted topic for the owner that has neither `paths.life` nor `reuses_ids: false`.
A source that is in force without them still keeps the old groups, but no longer in silence: it is named in `stale_sources` once compaction has taken unread events.

## The test

`CompactedTopicTest.lifeEndsTheOldItemWhoseDeleteWasCompacted`, and the two tests beside it

## The cost

One more setting for a new compacted topic.
