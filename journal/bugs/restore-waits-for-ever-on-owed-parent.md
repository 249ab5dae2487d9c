# restore-waits-for-ever-on-owed-parent

Status: fixed
Rank: 2

One parent that stayed owed, in a linked group that can hide, kept a restored cluster closed for ever.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

`restore` repeated that the group was being made anew. It came with the closed restore, and was never released.

## The cause

Any debt of such a group that was over 5 s old counted as work in progress.

## The fix

Debts that hide their items are safe to open with. The restore stops waiting for them once they hide at most half of the items and have not become fewer for 15 s, and says so.
That also covers an input that a deriver refuses for good.

## The test

`RestoreTest.restoreWaitsForStaleVerdictsButNotForAParentThatStaysOwed`.

## The cost

Such a restore takes 15 s longer.

## What was set aside

Not waiting at all for groups whose debts hide. A cluster whose deriver is down would then open, and answer every search with nothing.
