# returning-source-opens-no-gap

Status: fixed
Rank: 2

A PostgreSQL source that was removed and brought back opened no gap, so items that were deleted meanwhile were served until its sweep.

## Who found it, and how it showed

A tester, a model that wrote none of the code, by reading. A test then showed that no gap was open during the new snapshot.

## The cause

Removing a source drops its slot and its epoch, and a source without an epoch counted as new.

## The fix

From `upgrade finish` on, a source without an epoch opens a gap in each group that it has read before, as one that has lost its slot does.

The tester also noted that an id which was deleted and inserted meanwhile keeps the old item's other groups. Without a `life`, no table tells that from an update, as after any lost slot.

## The test

`PostgresContinuityTest.sourceThatComesBackWithoutItsSlotHasAGapUntilItHasSwept`.

## The cost

Such a rollback closes searches until the owner's table and those that can hide are swept, unless the source has `on_gap: serve`.
