# rollback-forgets-earlier-lifes-takedown

Status: fixed
Rank: 2

A rollback did not bring back an earlier life's takedown.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, showed it on real nodes. The next life had begun while the rule was removed.

## The cause

The write was set aside as harmless, by the present configuration.

## The fix

`Lives.hides` judges the value itself, by both indexes and the previous configuration. See [one order](../one-order.md) for the rule.

## The test

`LivesTest.earlierLifesTakedownIsKeptForARollbackOfItsRule`.

## The cost

Only the verdict is kept, and not the value. So a rule that is added later does not reach a life that has ended.
