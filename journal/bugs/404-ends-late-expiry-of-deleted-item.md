# 404-ends-late-expiry-of-deleted-item

Status: fixed
Rank: 2

A lookup's 404 ended an expiry that had come after its item's delete, so the id's next item was served.

## Who found it, and how it showed

A tester of the fixes, a model that wrote none of them, on real nodes. The 404 came either after the creation, or before the delete.

## The cause

In a group that had no floor, the remnant's served version counted as its source's. It lay above the next debt, so the announcement dropped it.
And a delete turned a 404's version into the floor, which a late value then had to pass.

## The fix

Such a remnant's source version is the lowest. A floor that a 404 has raised remembers the version of the last value, and a late value need only pass that.
[Other orders remain](404-after-delete-drops-late-expiry.md).

## The test

`KeptToHideTest.notFoundEndsNoLateTimeOfAGroupThatHadNoValue`, and six more orders in `rowThatIsGoneEndsNoDebtOfAnEarlierVersion`. Five of those and the former fail without the fix.

## The cost

A version more in such a floor.
