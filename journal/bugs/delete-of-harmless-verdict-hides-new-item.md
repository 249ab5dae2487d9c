# delete-of-harmless-verdict-hides-new-item

Status: fixed
Rank: 3

An item with a reused id could vanish for two seconds after it had been served, if its harmless row in a table of takedowns was deleted just as the item arrived.

## Who found it, and how it showed

`DebeziumRandomTest.indexFollowsPostgres`, once, on a crowded machine: "a21 is served as {}", though no row of it hid it or was deleted. The check was right. No release had this bug.
The topics that the trial had kept showed an insert of the item and of a harmless verdict in one transaction, and the verdict's delete 250 ms later.

## The cause

Since [replaced-row-lifts-unread-takedown](replaced-row-lifts-unread-takedown.md), a removal waits behind a hold while its group is owed. A value that waits for its item is marked as owed too, though it is known.
The reader found it so, the item arrived and was served, and then the hold hid it. A new item now waits for its takedowns' topics, so this order had become likely.

The first guesses were wrong: the check's new grace of three seconds, a sweep of the snapshot before, and a reader that saw half a change.

## The fix

`MovedRows` judges such a value by its fields.

## The test

`DebeziumKeysTest.deleteOfAHarmlessVerdictThatWaitedForItsItemDoesNotHideThat` lets the item arrive between the reader's look and its write. The test after it shows that the earlier item stays hidden.

## The cost

None.
