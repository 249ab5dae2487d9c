# reloaded-blocks-outlive-their-delete

Status: fixed
Rank: 3

Reloading a table of blocks under new keys paused the source, and a later delete lifted nothing.

## Who found it, and how it showed

A tester, a model that wrote none of the code, on release 0.5.0. After a `TRUNCATE` and an `INSERT` of the same rows, each block was listed twice.

## The cause

A sweep kept every hiding child that had lost its row.

## The fix

Such a child goes if its key is a number or a uuid, and as many children with all its values have rows as have lost them. A block that is deleted while its table's keys change, before the snapshot has reached it, still stands, and the source asks.

## The test

`ChildRulesTest.blockThatWasReloadedUnderAnotherKeyGoesWithItsNewRow`.

## The cost

None. The rule begins at `upgrade finish`.
