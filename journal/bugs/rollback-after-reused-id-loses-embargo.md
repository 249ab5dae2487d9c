# rollback-after-reused-id-loses-embargo

Status: fixed
Rank: 2

A rollback brought back the takedown of an id that was used again meanwhile, but not its embargo or its link to a ban.

## Who found it

An independent tester, a model that wrote none of the code, on real processes, while attacking the fix of [sweep-lifts-embargo](sweep-lifts-embargo.md).

## The cause

`Remnants` passed over removed groups and fields.

## The fix

It takes the group from the previous configuration too, and the value as it is stored.

## The test

`KeptToHideTest.rollbackBringsBackTheEmbargoOfAnIdThatWasUsedAgainMeanwhile`

## The cost

None is known.
