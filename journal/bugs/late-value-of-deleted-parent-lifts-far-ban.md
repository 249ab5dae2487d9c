# late-value-of-deleted-parent-lifts-far-ban

Status: fixed
Rank: 1

A late event or an older export of a deleted creator served the videos of her banned network.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes.

## The cause

`Absences.keepLastValue` kept a ban, but not the link to one. It also ran only for a parent with a `hide_when` of its own.

## The fix

A late value leaves what the delete would have left of it, in any parent whose values can hide.

## The test

`KeptToHideTest.expiryThatItsParentsDeleteOvertookStillCounts`, which fails without the fix, and `lateValueOfADeletedParentKeepsItsLinkToABan`.

## The cost

It is a write rule, so it begins at `upgrade finish`.
