# split-then-rollback-unlinks-items

Status: fixed
Rank: 1

A linked group that was rolled back after a split no longer reached the new shard's items, so bans missed half of them for good.

## Who found it

An independent tester, a model that wrote none of the code, found it on release 0.3.0. Also found as `rollback-after-split-loses-links`.

## How it showed

480 of a banned creator's 1,000 items were served, also with the ban's token.

## The cause

The child indexed only the links of configured groups, and the backfill indexed a link only if it changed the row.

## The fix

The backfill indexes every link, and compares each item with its parent. It also runs once after the upgrade, and so restores the links that
were lost. See [the design](../links-that-return.md).

## The test

`RemovedGroupsTest.aBanReachesTheItemsThatWereSplitOffWhileTheirGroupWasRemoved`, and the random mix in the same class.

## The cost

In a cluster that has ever built a second index, parents' tokens wait for that pass after the upgrade.
