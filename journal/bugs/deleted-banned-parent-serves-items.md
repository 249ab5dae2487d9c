# deleted-banned-parent-serves-items

Status: fixed
Rank: 1

Deleting a banned creator's row served all his items again.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

All 20 items were served at once, with `status` healthy and no dead letter.

## The cause

A stated delete of a parent was an empty put, which matches no `hide_when`.

## The fix

A removal keeps a parent's value if that hides, and marks the row as gone, so that no sweep asks about it. A connector makes a dead letter that
withholds nothing, and a lookup reports it in `status`. For a table that lists only bans, the group gets `delete_pardons: true`. The letter names that
option, so such a table does not stop working in silence.

## The test

`AbsencesTest.banOutlastsItsParentUnlessADeletePardons`, and the end of `ParentSourcesTest.aTableBansAndOnlyTheUserLiftsABanWhoseRowLeftWithNoEvent`

## What it cost

An upgrade step for tables of bans. One letter to discard for each purged parent that was banned, and one read for each deleted parent.

## Wrong guesses and failed attempts

Answering `conflict`, so that a replay of the letter pardons, was weighed and dropped: a plain `dead-letters replay` would then pardon every purged
creator.
