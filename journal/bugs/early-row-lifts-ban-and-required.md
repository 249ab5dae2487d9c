# early-row-lifts-ban-and-required

Status: fixed
Rank: 1

The next item's row lifted the old item's ban, or filled its `required` group.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, showed it on real nodes. Both items were served with their old titles.

## The cause

The waiting row's link was followed, and the row counted as a value.

## The fix

It is that of [next-lifes-input-lifts-verdict](next-lifes-input-lifts-verdict.md). See [one order](../one-order.md) for the rule.

## The test

`EarlyValuesTest`.

## The cost

The old item is hidden a little before its delete arrives, or until a mistyped life is corrected.
