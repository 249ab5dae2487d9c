# restore-misses-gap-in-new-partition

Status: fixed
Rank: 2

If Kafka dropped a takedown in a partition that was added after the backup, or while the connector was away, no letter said so, and a restore opened with the item served.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes.

## The cause

`StartingPoints` took each partition without an offset for one of a new source, which owes nothing before the oldest event.

## The fix

If the checkpoint has another partition of the same life of the topic, the new one is owed from offset 0. A higher start is a gap, and holes from compaction are judged by the time at which the others were last read.

A whole topic that the checkpoint lacks still starts at its oldest event with no letter, since it looks like one that was just added to the configuration.

## The test

`OffsetsTest.eventsThatALaterPartitionDroppedUnreadAreReported`.

## The cost

None.
