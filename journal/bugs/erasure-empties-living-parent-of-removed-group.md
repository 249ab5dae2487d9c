# erasure-empties-living-parent-of-removed-group

Status: fixed
Rank: 1

A pass of erasure emptied a living parent of a removed group, and a rollback served it empty. No release had this bug.

## Who found it, and how it showed

A tester, a model, found it in the fix of [erased-parent-stays-in-removed-group](erased-parent-stays-in-removed-group.md). A creator whose promotion had ended came back without her name and rating.

## The cause

`Orphans` took any group with the same link for the removed group's successor, and an empty value there for the parent's delete.

## The fix

The pass goes only by a group that was added later, with the same link and all the removed one's fields. The looser match counts only when an operator names the id, and it is no deleted item's.
A group that has never had the id no longer keeps the parent from being erased.

## The test

`OrphansTest`.

## The cost

After a rename that also changes the link or the fields' names, a deleted parent's old values wait for `erase ID` or the next change of the configuration.
