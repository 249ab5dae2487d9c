# pardon-passes-waiting-edit

Status: fixed
Rank: 3

A creator's pardon overtook an earlier edit that waited among the `HotItems`, so the former title could show for up to 2 s.

## Who found it, and how it showed

It was what the fix of [pardon-passes-earlier-edit](pardon-passes-earlier-edit.md) left. A test showed the order of the writes, for a row with a generated column that was changed in a savepoint.

## The cause

A wait held up only its own item's changes.

## The fix

While items wait, a parent's row that states no ban is compared with staging. If the parent is banned there, the waiting changes go on first, and their groups are owed.

## The test

`PostgresItemsTest.pardonFollowsAnEditThatWaitsForTheLogToPassItsRow`.

## The cost

Up to four reads of staging in a round of the stream, of at most 200 ms each. A pardon, or a fifth such row in a round, leaves the waiting items pending for a moment.
