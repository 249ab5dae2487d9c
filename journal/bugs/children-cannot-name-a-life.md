# children-cannot-name-a-life

Status: fixed
Rank: 2

A line of children refused the `life` that the manual allows.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, showed it on real nodes. Without it, a late line landed on the new item and an early one was lost.

## The cause

Children bypassed the rules for lives.

## The fix

A later life starts the list again. `EndedChildren` keeps each earlier block beside it, under a hash of its key, so only that child or a complete list lifts it. See [one order](../one-order.md) for the rule.

## The test

`LivesModelTest` and `LivesApiTest`.

## The cost

Only 64 harmless writes of ended lives are remembered. Beyond those, a late copy of a lifted block hides the item again. A connector's children still name no life.
