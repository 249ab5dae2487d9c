# rolled-back-derived-version-goes-back

Status: fixed
Rank: 2

A derived group with several inputs was served at a lower version after its removal and a rollback, if the id had got a new life meanwhile.

## Who found it, and how it showed

A tester, a model that wrote none of the code, saw it once on real processes. The test below then showed it.

## The cause

`Step.lastOfRemoved` knew the earlier cell by its first input's version, which is 0 while the new item lacks that input.

## The fix

`RemovedDerivations` takes any cell that begins at or below that input's floor, in the edition of 0.6.0. A later tester saw `pending: 0` while the input was owed, so `RecordBuilder` asks it too (`KeptToHideTest.groupThatARollbackBringsBackIsNotPendingBelowWhatItServed`).

## The test

`LivesTest.derivedGroupThatARollbackBringsBackGoesOnAboveAnEarlierLifesVersion`, which fails without the fix.

## The cost

Another removed group's cell may raise the version without need.
