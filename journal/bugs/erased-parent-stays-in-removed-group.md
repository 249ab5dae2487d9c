# erased-parent-stays-in-removed-group

Status: fixed
Rank: 1

An erased creator stayed in a linked group that had been removed, and a rollback served her.

## Who found it, and how it showed

A tester, a model that wrote none of the code, found it in 0.5.0. Two files had her name after both commands had confirmed.

## The cause

Erasure went only through the present groups. Nothing can delete a removed group's parent, and its copies are on living items.

## The fix

The pass empties all copies of removed linked groups, since a rollback reads the parents again, and every value of a group that no rollback can bring back. `Orphans` ends a removed group's parent with its namesake, and a child without a source with its item.
A round of `erase ID` waits for a pass unless one has run under the present configuration.

## The test

`ErasuresTest` and `ErasureOfEverythingTest`.

## The cost

The first pass after a change of the configuration reads all rows, and so does each while a rollback could bring a linked group back.
