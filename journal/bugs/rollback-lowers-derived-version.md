# rollback-lowers-derived-version

Status: fixed
Rank: 2

A derived group that a rollback brought back could be served at a lower version than before its removal.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. With model 2, and an input that a tie had moved from 9 to `[9, 1]`, the group went from `[9, 2]` to `[9, 1, 2]`.

## The cause

The group returns under a new id, so that it is computed again. Its new cell knew nothing of the old one's version.

## The fix

`Step.lastOfRemoved`. A derived cell's first version goes on from that of a removed group's cell which ends in the same model and begins with the same input version.
If that cell was another group's, the version is only longer than it had to be.

## The test

`ServedVersionsTest.derivedGroupThatReturnsGoesOnFromItsVersion`

## The cost

A pass over the row's cells when a derived group is first owed.

## What was weighed

Recording the former id in the configuration is exact, but changes its stored form. A bound from the input's version alone misses a model that was lowered before the removal.
