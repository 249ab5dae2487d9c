# rollback-loses-ban-in-fan-out

Status: fixed
Rank: 1

A ban that was still spreading when its linked group was removed was lost for good after `config rollback`.

## Who found it

An independent tester, a model that wrote none of the code, found it on release 0.3.0. Also found as `rollback-drops-fan-out`.

## How it showed

Over 1,000 items were served as `ok` while their parent was banned.

## The cause

A shard without the group answered that no item was left, and the backfill read a parent again only if the item's link had changed.

## The fix

The backfill compares every item with its parent before the group is served. See [the design](../links-that-return.md).

## The test

`RemovedGroupsTest.aBanThatWasSpreadingWhenItsGroupWasRemovedIsThereWhenItComesBack`.

## The cost

The backfill reads the parents of all items.
