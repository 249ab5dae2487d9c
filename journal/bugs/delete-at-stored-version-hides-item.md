# delete-at-stored-version-hides-item

Status: fixed
Rank: 3

Outside the owner group, a topic's delete that named the stored version became a dead letter.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, showed it on real nodes. The item stayed hidden behind it.

## The cause

Only the owner's delete went just above the stored version.

## The fix

So does a removal that follows the value in its partition. See [one order](../one-order.md) for the rule.

## The test

`LivesTest.removalMayNameTheVersionOfTheValueBeforeIt`.

## The cost

None is known.
