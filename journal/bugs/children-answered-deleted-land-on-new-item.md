# children-answered-deleted-land-on-new-item

Status: fixed
Rank: 2

Children that were answered `deleted` landed on the id's next item when they were sent again.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, showed it on real nodes. The new item showed the old one's offer.

## The cause

Children bypassed the rules for lives.

## The fix

Children that no connector writes go through `Lives`. A tombstone also remembers the version of a reloaded row and of a correction. See [one order](../one-order.md) for the rule.

## The test

`LivesModelTest.childrenThatWereAnsweredDeletedNeedALifeOnTheNextItem`.

## The cost

None is known.
