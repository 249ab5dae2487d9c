# announcement-shows-next-lifes-value-on-old-item

Status: fixed
Rank: 2

After an announcement, a `serve_stale` group showed the next item's value on the old one.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, showed it on real nodes. Its random load met it first.

## The cause

The wait was known only by a stamp in the debt, which the announcement replaced.

## The fix

`RecordBuilder` tells such a value by its life. See [one order](../one-order.md) for the rule.

## The test

`EarlyValuesTest.nextItemsValueIsNotServedAsStale`.

## The cost

None is known.
