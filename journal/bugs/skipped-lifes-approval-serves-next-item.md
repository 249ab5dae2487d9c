# skipped-lifes-approval-serves-next-item

Status: fixed
Rank: 1

After any change of configuration, one life's approval served a later item.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, showed it on real nodes. It took three lives out of order.

## The cause

The stamp of a waiting value passed for a debt, which might be a takedown after a rollback.

## The fix

`Lives.hides` judges the value itself, by both indexes and the previous configuration. See [one order](../one-order.md) for the rule.

## The test

`LivesModelTest`, half of whose runs have a previous configuration.

## The cost

None is known.
