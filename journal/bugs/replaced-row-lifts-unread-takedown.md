# replaced-row-lifts-unread-takedown

Status: fixed
Rank: 2

If a takedown was a dead letter, a delete and an insert of its row in one transaction served the item between the two.

## Who found it, and how it showed

The seeded test `UnreadHistoriesTest`, at its first run.

## The cause

`MovedRows` staged a removal at once if the stored value hid nothing, though the group was pending.

## The fix

A removal waits for its insert while its group is owed, or the event before it may be refused.

## The test

`UnreadHistoriesTest`, with Debezium and the group `verdict`.

## The cost

Such a removal takes two seconds longer.
