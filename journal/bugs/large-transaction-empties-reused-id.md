# large-transaction-empties-reused-id

Status: fixed
Rank: 2

A transaction that inserted an item under a deleted id, and reloaded a second table of over 20,000 rows, left the item without its row there.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

The group was empty, with no letter. No release had this bug.

## The cause

The row was refused by the tombstone, and only announced at the creation's ordinal. The reload's delete, which waited in a file, had a higher one, so it
applied and ended the debt.

## The fix

Such a debt is above every change of its transaction. Since [uncommitted-state-flashes](uncommitted-state-flashes.md), a delete that its transaction undoes
is never sent at all.

## The test

`PostgresItemsTest.largeReloadOfAnotherTableLeavesANewItemItsRow`.

## The cost

None.
