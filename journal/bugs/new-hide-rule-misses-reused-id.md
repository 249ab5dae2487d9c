# new-hide-rule-misses-reused-id

Status: fixed
Rank: 2

If a table's group got its `hide_when` after an item was deleted, the id's next item never got its row in that table.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

An item whose verdict said `blocked` was served, with no verdict.

## The cause

`ReusedIds` left out the groups that can hide, trusting that the tombstone had kept them. One from before the rule holds only a floor.

## The fix

Under a deleted id every group of the source is read again. Such a debt stands for no change in the log, so a missing row ends it, as a withdrawal, which
keeps a stored takedown.

## The test

`PostgresItemsTest.ruleThatCameAfterADeleteHoldsForTheNextItem`.

## The cost

An item under a deleted id is hidden until its rows in the tables that can hide have been read, unless its own transaction wrote them.

## What was weighed

Reading only where the tombstone has no value would trust one that went stale while the rule was away. A snapshot at each new rule would leave the gap open
while it ran.
