# resent-announcement-hides-new-life

Status: fixed
Rank: 1

A resent announcement of an earlier life hid the new item for good.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, showed it on real nodes. The item owed version 9, and its source had only version 1 of the new life.

## The cause

An announcement might be a takedown, so it never lost for its life, and was compared with the new life's version.

## The fix

It loses to a later life's value or debt, and to a remembered write. Otherwise its debt keeps its life, and a reply of a later life pays it. A hold of another life withholds what is stored, and leaves no debt behind. See [one order](../one-order.md) for the rule.

## The test

`LivesTest.announcementOrHoldOfAnEarlierLifeLeavesNoLastingDebt`, and `LivesModelTest`.

## The cost

An old life's takedown that was only announced, and that its source no longer has, binds nothing.
