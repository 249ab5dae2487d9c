# parents-delete-drops-announced-ban

Status: fixed
Rank: 1

Deleting a creator whose ban was announced but not yet fetched served her videos.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. The lookup answered 503 for the three seconds between the two.

## The cause

In a group with a lookup, a removal paid any debt.

## The fix

It pays only a debt of its own version. Above an earlier one the parent stays owed, and the standing ban is reported.

## The test

`KeptToHideTest.parentsDeleteSettlesOnlyItsOwnAnnouncement`, which fails without the fix.

## The cost

If that unread version was a harmless edit, the deleted parent's items stay hidden until it is written again. So they do if a lookup reports a delete at a higher version than was announced.
