# lost-delete-keeps-other-writers-value

Status: fixed
Rank: 2

If Debezium lost an item's delete and the id was used again, the new item showed the values that other writers had given the old one, in unmarked replies.

## Who found it, and how it showed

A model, by reading. `KafkaReloadTest.otherWritersValueNamesTheSourceIfItsIdMayBeUsedAgain` then failed in all three cases.

## The cause

The [mark for reused ids](snapshot-shows-old-items-row.md#the-rule-for-the-rest) needed a second table of Debezium's.
Without a life, an edit and a lost delete with an insert give the same snapshot. To end the value would therefore destroy sound data.

## The fix

The value stays, and `OtherWritersValues` opens the same gap before the doubtful change is staged. That is a later snapshot's row that differs or follows an insert over a living item, or a withdrawal.
The item must have a value in a group that a delete would have ended.

To go by the configuration alone, as for Debezium's own tables, was not built. It would also mark backfills of new items, and items that have no other value.
The price is a read of each item that a later snapshot or a sweep touches, until the gap opens. That was not timed.

## What the events cannot decide

If the delete and the insert are both lost, and the new row equals the old one in every field, nothing shows a new item. Only a life does.
