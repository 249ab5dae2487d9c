# kafka-sweep-skips-tombstones

Status: fixed
Rank: 2

If compaction took the delete of a deleted item's approval, the sweep left it on the tombstone, and the id's next item was served as approved.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with PostgreSQL and Debezium itself.

## The cause

Kafka's sweeps and truncations passed over tombstones, though these keep the groups that can hide.

## The fix

They pass over only the owner group of a tombstone. A takedown still stands.

## The test

`CompactedTopicTest.sweepEmptiesWhatATombstoneKeepsForTheNextItem`.

## The cost

None.
