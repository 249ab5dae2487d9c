# rollback-serves-former-parent

Status: fixed
Rank: 2

After `config rollback` of a linked group, items were served with their former parent's value, also items of a banned creator.

## Who found it

An independent tester, a model that wrote none of the code, found it on release 0.3.0.

## How it showed

It lasted until the backfill reached them, about 2 s for 150,000 items.

## The cause

The backfill began only at the switch.

## The fix

Shards keep the linked groups of both indexes current, and the switch waits until every backfill and its answers are in the cut. See [the
design](../links-that-return.md).

## The test

`RemovedGroupsTest.aGroupComesBackOnlyOnceItsItemsHaveTheirPresentParents`.

## The cost

The rollback takes longer by the backfill.
