# correction-across-split

Status: fixed
Rank: 3

A live correction of an owed or withdrawn group was refused under a fence from before a split.

## Who found it

It was a documented limit of 0.3.0, and is listed as a bug because it breaks a promise.

## How it showed

The correction was `superseded`, and the group stayed owed.

## The cause

Such a correction must be later than the debt, and a split gives each moved cell a new sequence.

## The fix

A moved cell that is owed or withdrawn takes the time of its last change along, in a mark that its next change drops.

## The test

`SplitTest.correctionUnderAFenceFromBeforeASplitEndsOnlyADebtThatIsOlderThanTheFence`

## What it cost

A few bytes in such cells.
