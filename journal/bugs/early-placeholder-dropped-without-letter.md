# early-placeholder-dropped-without-letter

Status: fixed
Rank: 2

Debezium's update with a placeholder was dropped with no letter, if it was made after its item's delete and read before the id's next creation.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes, with events that a script wrote. The new item lacked the group, and the cluster was healthy.

## The cause

The tombstone answers "deleted" to an amendment that has no value to take its unchanged fields from. `DroppedAmendments` made a conflict of that only for groups that can hide.

## The fix

It does so too for an event that was made after the delete. That is then a letter, and the next item owes the group.

## The test

`ReplayTest.placeholderIsALetterOnlyIfItWasMadeAfterItsItemsDelete`.

## The cost

A read of the row for each such update of a deleted item.
