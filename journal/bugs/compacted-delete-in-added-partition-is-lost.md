# compacted-delete-in-added-partition-is-lost

Status: fixed
Rank: 2

After a compacted topic had grown, a lone tombstone in a new partition deleted nothing.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with real Debezium.

## The cause

It was skipped as unordered, and the sweep found the old row in its old partition.

## The fix

A lone tombstone is dated by its record. It ends an earlier value in any partition of its topic, and a reload ignores a row that such a tombstone follows. A reload remembers 250,000 tombstones. See [Debezium's rows](../debezium-rows.md).

## The test

`DebeziumKeysTest.loneTombstoneEndsItsRowInAnotherPartition`

## The cost

A compacted backlog of several partitions with such tombstones is read twice more.
