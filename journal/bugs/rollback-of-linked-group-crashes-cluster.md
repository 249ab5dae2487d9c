# rollback-of-linked-group-crashes-cluster

Status: fixed
Rank: 1

`config rollback` of a removed linked group stopped the nodes, and they stopped again at every start.

## Who found it

An independent tester, a model that wrote none of the code, found it on release 0.3.0. Also found as `rollback-of-link-kills-cluster`.

## How it showed

Each leader in turn threw a `NullPointerException` on its loop.

## The cause

An item that owed the group had lost its link meanwhile. The resolver required a parent for every debt, and ran before the backfill.

## The fix

The resolver passes over such a debt, and the backfill ends it before the group is served. See [the design](../links-that-return.md).

## The test

`RemovedGroupsTest.anItemMayLoseItsLinkWhileItOwesARemovedGroup`.

## The cost

A rollback of a linked group switches only after its backfill.
