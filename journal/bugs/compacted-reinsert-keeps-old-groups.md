# compacted-reinsert-keeps-old-groups

Status: open
Rank: 2

If compaction takes an item's unread delete and insert, and leaves an update with a higher version, the new item keeps the old one's other groups.

## Who found it

The fixer of the Kafka finds, a model, by reading. Its case then showed it on real processes, with events that the script writes.

## How it showed

The new item was served with the old one's review.

## The cause

Nothing that is left in the topic says that the row is new.

## The attempt

[An earlier fix](compaction-hides-reinsert-or-new-id.md) covers an insert that is left, and an update with a lower version. What remains has the same bytes as a plain update after a compacted one.
Doubting every such update would empty the other groups of sound items.

## The test

`testbed/open-bugs/compacted-reinsert-keeps-old-groups`

## The cost

None.
