# late-delete-spares-twice-announced-value

Status: fixed
Rank: 2

When an import overtook a delete, a group that was owed then, and was announced again before the delete, kept the deleted item's value.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

With `serve_stale` the new item was served with the old one's transcript. It was a gap in [an earlier fix](import-overtakes-delete.md).

## The cause

The import remembers the group's latest version, here its debt. Any other stored version was taken for one that had been sent since, also a lower one.

## The fix

Only a higher one is.

## The test

`InheritanceTest.valueBelowADebtEndsAlsoIfItsGroupIsAnnouncedAgain`.

## The cost

None.
