# new-lifes-takedown-loses-to-old-approval

Status: fixed
Rank: 1

A new item's takedown lost to the old item's approval, which had named no life.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, showed it on real nodes. The takedown was `superseded`, and the item was served.

## The cause

A cell without a life was taken to be of whichever life was quoted next.

## The fix

When an id passes on, `Lives` gives the ended life to each value and floor without one. A table's row is marked as outliving it, so it stays, and still yields to a later life. See [one order](../one-order.md) for the rule.

## The test

`LivesTest.approvalThatNamedNoLifeEndsWithItsItem` and `tablesRowOutlivesItsItemsAndStillYieldsToALaterLife`.

## The cost

Such an approval no longer passes to the next item. One that release 0.5.0 has already passed on counts as the new item's, and takes a correction.
