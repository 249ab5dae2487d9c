# split-never-ends-after-removed-group

Status: fixed
Rank: 1

After a derived group with open bulk debts was removed, a split never ended, and copies no longer moved to added nodes.

## Who found it

An independent tester, a model that wrote none of the code, found it on release 0.3.0. Also found as `removed-group-debts-stall-split`.

## How it showed

The split stayed at `dropping`, and `status` was healthy.

## The cause

Dropping a row took its debt from the wrong list, so the same keys came back for ever. It is the cause of
[delete-then-rollback-crashes-cluster](delete-then-rollback-crashes-cluster.md).

## The fix

The same as there. A split that is stuck goes on after the upgrade.

## The test

`RemovedGroupsTest.aSplitEndsThoughImportedItemsOweARemovedGroup`.

## The cost

As there.
