# refused-inputs-delay-new-edits

Status: fixed
Rank: 3

Past 50,000 refused inputs in a shard, every new edit waited for a round of 30 s to be derived.

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

Edits were pending for 22 to 27 s.

## Cause

`RecentDebts` looked for notices of the derived group, but the notice names the input group.

## Fix

For a derived group it follows the input group's notices.

## Test

`ManyDebtsTest.newDerivationIsPaidWhileTheSweepIsStuckAmongTheOld`. At first it passed without the fix: the staging in
memory gives a notice for the derived group too, which the test now takes away.

## Cost

Nothing.
