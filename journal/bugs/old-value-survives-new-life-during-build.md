# old-value-survives-new-life-during-build

Status: fixed
Rank: 2

While a `hide_when` was being added, a new life kept the old item's value.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, showed it on real nodes. 50 of 200 new items had the old review.

## The cause

Any value that was kept for the second index counted as a takedown.

## The fix

`Lives.hides` judges the value itself, by both indexes and the previous configuration. See [one order](../one-order.md) for the rule.

## The test

`LivesTest.harmlessValueEndsWithItsLifeWhileARuleIsBeingAdded`.

## The cost

None is known.
