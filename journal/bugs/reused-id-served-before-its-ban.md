# reused-id-served-before-its-ban

Status: fixed
Rank: 2

An item under a deleted id was served for a moment without the rows that its transaction gave it, and so before its creator's ban was checked.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

88 of 100 such items were returned by a search.

## The cause

The tombstone refused the other table's row, which was then only announced. A linked group whose link is owed hid the item by its stored value, and a new
item has none.

## The fix

The creation's own request repeats the rows of its transaction that the tombstone has refused (`RefusedPuts`). And an item is hidden while the link or
input of a group that can hide is owed and has never had a value, whoever announced it.

## The test

`PostgresItemsTest.itemUnderADeletedIdAppearsWithTheRowsOfItsTransaction` and `RecordBuilderTest.anItemWhoseFirstLinkIsOwedIsHiddenIfItsParentCouldHideIt`.

## The cost

Up to 8 MiB of refused rows in the connector. An item whose first link is a dead letter is hidden, where it was served.

## What remains

A row of an earlier transaction, or one of the few that are lost when those 8 MiB fill up, is read again. Its group is pending meanwhile, which hides the
item if it or what follows from it can hide.
