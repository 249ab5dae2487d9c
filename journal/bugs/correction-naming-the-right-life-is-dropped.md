# correction-naming-the-right-life-is-dropped

Status: fixed
Rank: 2

The repair of a mistyped life was dropped if it named the right one.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, showed it on real nodes. A correction and an `expect` were both `superseded`.

## The cause

They lost as writes of an older life.

## The fix

In the item's own life, a matching `expect` or a correction with `replaces=any` replaces a waiting value. See [one order](../one-order.md) for the rule.

## The test

`LivesTest.correctionThatNamesTheRightLifeMendsAMistypedOne`.

## The cost

None is known.
