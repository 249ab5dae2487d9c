# reload-after-compaction-wipes-groups

Status: fixed
Rank: 1

If a table was reloaded with `TRUNCATE` and `INSERT` in a backlog that compaction had touched, each item lost the acknowledged values of its other groups. Release 0.3.0 did not have this.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with PostgreSQL and Debezium itself.

## The cause

An earlier fix took an insert after a hole, under an id in use, as proof of a compacted delete. But by default Debezium sends nothing for a `TRUNCATE`, so a key can be inserted twice with no delete.

## The fix

That inference is gone: only a stated delete ends an item. Counting the hole's offsets would have mended the case, but not a reload after two compacted updates.

## The test

`CompactedTopicTest.insertAfterACompactedUpdateEndsNoOtherGroup`. It replaces `insertWhoseDeleteWasCompactedKeepsNothingOfTheOldItem`, which asked for the opposite from the same records.

## The cost

As in 0.3.0, an insert whose delete really was compacted [keeps the old item's groups](compacted-reinsert-keeps-old-groups.md).
