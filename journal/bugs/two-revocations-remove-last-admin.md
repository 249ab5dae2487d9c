# two-revocations-remove-last-admin

Status: fixed
Rank: 2

Two revocations at once removed the last admin key.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

Both got 200, and then both keys got 401.

## The cause

`Keys.revoke` checked the list, and then deleted without a condition.

## The fix

Revocations of admin keys are decided one at a time, by a compare-and-set of one value that names the last. The next one first finishes
that, if it was interrupted.

## The test

`KeysTest.ofTwoRevocationsAtOnceOneLeavesTheLastAdminKey`.

## The cost

One more read and write of the control group.
