# next-lifes-input-lifts-verdict

Status: fixed
Rank: 2

The next item's captions were classified, and their verdict served the old item.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, showed it on real nodes. An item that was judged spam came back.

## The cause

A waiting value replaces the old item's, and what follows from it is derived again.

## The fix

`RecordBuilder` hides an item while a group that decides what is served holds the next item's value. To derive nothing from it would not do for links, since the old parent's later ban would no longer reach the item. See [one order](../one-order.md) for the rule.

## The test

`EarlyValuesTest`.

## The cost

The old item is hidden a little before its delete arrives, or until a mistyped life is corrected.
