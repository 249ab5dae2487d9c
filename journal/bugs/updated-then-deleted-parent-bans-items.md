# updated-then-deleted-parent-bans-items

Status: fixed
Rank: 2

A parent with a generated column, whose row was updated and then deleted before it was read, hid all its items for good, though it was never banned.

## Who found it

A second independent tester, a model that wrote none of the code, on real processes.

## How it showed

Both videos stayed hidden, and the source `retrying`. No release had this bug.

## The cause

The update was only announced, and a delete keeps a parent's debt as a possible ban. No row was left to pay it.

## The fix

`LastVerdicts` remembers the `hide_when` fields of each parent's last partial row, and stages them just before its delete.

## The test

`PostgresItemsTest.parentThatIsDeletedBeforeItsRowIsReadIsBannedOnlyIfTheLogSaysSo`.

## The cost

Up to 20,000 such verdicts in the connector.

## What remains

A restart between the two changes, and more parents than it remembers, are [mass-update-then-delete-bans-items](mass-update-then-delete-bans-items.md).
If the `hide_when` field is itself generated, the items stay hidden and the source says why. Inserting the row again mends it.
