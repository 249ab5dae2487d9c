# stale-write-lifts-left-embargo-after-conversion

Status: fixed
Rank: 2

After `version_unit` was set, a resent older line was answered `superseded`, and lifted the embargo that a deleted item had left. No release had it.

## Who found it

An independent tester, a model that wrote none of the code, on real processes, while attacking the fix of [sweep-lifts-embargo](sweep-lifts-embargo.md).

## The cause

`Recount` converted every version of a cell but that of its remnant.

## The fix

It converts that too.

## The test

`KeptToHideTest.olderLineLiftsNoInheritedEmbargoAfterVersionsAreConverted`

## The cost

None.
