# Deletes that Kafka loses, ids that come back, and batches in flight

Release 0.2.0 was run against a real broker with ordinary mistakes. It lost a reused id for good, missed deletes after compaction,
lifted a takedown when a key was renamed, and served "ok" after a takedown at the same version. Status was healthy in all but the last.
Options marked "weighed" were not built.

## A delete with no version

A tombstone, and Debezium's delete, were staged at the highest version there is, so no creation could be above them.

| Option | Trouble |
|---|---|
| Take the version from Debezium's old row (weighed) | By default it holds the column's default. A tombstone has no row at all. |
| Go just above the stored version (weighed) | After a lost commit, "delete a, create a" is read again. The delete now removes the new item, and the creation is below it. |
| Commit the offset before each such creation (weighed) | A restore, a new consumer group or a second copy of the connector reads it again all the same. |
| **The same, and the row remembers the delete's partition and offset** | Chosen. It is atomic, and costs a few bytes in rows that were deleted. |

## Rows that a tombstone refuses

A revision column usually starts at 1 again when a row is inserted again. By version, that creation cannot be told from the first one read
twice. Ignoring both loses a live item in silence. Keeping both as letters raises false alarms, and `--as-new` would then bring a deleted item back.

What tells them apart is what follows: an old creation is followed by its delete. So both become letters, under positions that start with
a hash of the id, and a delete that finds a tombstone removes that id's earlier letters. Later changes of such an id are letters too, or
`--as-new` would serve the row as it was first inserted. A plain replay never creates an item, since a letter is out of its stream's order.

## Knowing that a tombstone may have expired

| Signal | Trouble |
|---|---|
| The log's start offset (0.2.0) | Compaction leaves it at 0. |
| Any hole in the offsets (weighed) | Every transaction leaves one, and so does every first read of a compacted topic. |
| The time since the consumer's lag was last 0 (weighed) | The lag is that of the last fetch, so it stays 0 while the brokers are away. |
| **A hole, after an event older than half of `delete.retention.ms`** | Chosen. A tombstone in the hole is younger than that event. |

The times, and whether a sweep is still owed, ride in each offset's metadata. So they are committed with the offset that passes the hole, and are in backups.
A transactional topic that idles for half a day gets a needless sweep, which withdraws nothing that the topic holds.

A sweep infers, so it only withdraws. It cannot know where a value came from: an import that seeded the group looks like a mass of missed deletes.
Bulk values therefore need approval. Values written over HTTP cannot be told from the topic's, and are withdrawn. A Bloom filter for the ids was
rejected, since each false positive is a delete missed for good. Sorted 62-bit hashes, with further passes when 32 MiB are full, have a negligible rate.

## A renamed key

Refusing only events that fit no field misses `{"status":"taken_down","reason":"spam"}` in a group of `state` and `reason`. Refusing every unknown key
breaks each producer that adds one. So an unknown key counts only where a field of `hide_when` is missing, or every field is. That still refuses a producer that
omits an empty field and sends other keys, which is why `paths.ignore` exists.

## Batches in flight

One batch at a time made every slow dead letter a slow stream, and three special cases hid that (see [kafka-and-dead-letters.md](kafka-and-dead-letters.md)). Now up to six are in flight,
and only the checkpoint waits for all. Puts commute, so a batch waits for an earlier one only if they share an id that has a delete, a creation, an amendment
or a hold. Within a batch those go in waves, since staging lets a delete pass a throttled put.

It exposed one accident. When a topic was created again, the next reader learnt of it only because the stalled old one happened to commit after the broker had
dropped its offsets. Making that commit on purpose was not enough, and the test failed once more under load: a reader can also end on an error, or find its offset
out of range and take the new topic for the old. So the connector now remembers its offsets across readers, and checks the topic's id before it rewinds.
The third failure showed the main cause, which both guesses had missed: the deletion makes the group rebalance, and the same reader rewound under the id that it had cached.
