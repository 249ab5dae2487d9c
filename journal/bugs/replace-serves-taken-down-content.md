# replace-serves-taken-down-content

Status: fixed
Rank: 1

Replacing a taken-down item by `DELETE` and `INSERT` in one transaction, with its takedown removed, served the old content for a moment.

## Who found it

A second independent tester, a model, who tried the fix of [uncommitted-state-flashes](uncommitted-state-flashes.md) on real processes. No release had this
bug.

## How it showed

79 of 150 such items were found by their old title.

## The cause

The two statements merged into a creation, which went after the item's other rows and in a wave of its own. That is right for a new item, but this one was
live.

## The fix

If the id had a row before the transaction, and the item has other changes in it, the new row is a plain update. `ItemOrder` sends what hides first, and
what may release last. After a `TRUNCATE` of the owner's table, a mere release follows the creation.

## The test

`PostgresItemsTest.mendedTitlePrecedesItsRelease`.

## The cost

If staging has such an id as deleted, although the table had its row, the new row is a dead letter, as an `UPDATE` would be.
