# left-out-copy-never-comes-after-split

Status: fixed
Rank: 2

An item that had been too large for its parent's copy stayed hidden after it shrank, if a split had moved the parent meanwhile.

## Who found it

A tester, a model, on real processes.

## How it showed

Three such items were made small after `freshet split 4`. After 40 s two were served, in both of two runs. With no split, all three were.

## The cause

[The walk of left-out copies](shrunk-item-stays-hidden.md) skips an item whose parent has a higher sequence than the item has heard of, since a spread should be on its way. A split raises a moved parent's sequence and spreads nothing.

## The fix

The walk leaves an item to a spread only if the parent's version differs from the one awaited, or the parent bans (`LinkRules.mayAwaitSpread`). No logged command changed.

Dropping the check was considered and not done. A ban that finds no room leaves the same cell, and reading its parent again would hold up every later token until there is room.

## The test

`LargeCopiesTest.copyThatWasLeftOutComesThoughASplitHasMovedItsParent`

## What remains

If the moved parent is banned, the item is rightly hidden, but `status` calls its group owed until the parent or the link next changes.
