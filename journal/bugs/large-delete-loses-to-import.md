# large-delete-loses-to-import

Status: fixed
Rank: 2

A `DELETE` of 20,000 rows or more left the items served that an import had written at a higher version.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

All 100 such items stayed, with no letter, and the audit exited 0.

## The cause

Deletes past that number waited in a file, and at the commit one was dropped if staging held any higher version, which was taken for the transaction's own
`INSERT`. So [delete-loses-to-import](delete-loses-to-import.md) never saw it lose.

## The fix

Whether a delete stands is decided from the transaction alone, as in [uncommitted-state-flashes](uncommitted-state-flashes.md).

## The test

`PostgresItemsTest.largeDeleteThatLosesToAnImportStillCounts`.

## The cost

See there.
