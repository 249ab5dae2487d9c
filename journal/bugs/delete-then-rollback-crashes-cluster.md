# delete-then-rollback-crashes-cluster

Status: fixed
Rank: 1

Deleting an imported item while its linked group was removed made `config rollback` stop the nodes, at every start.

## Who found it

An independent tester, a model that wrote none of the code, found it on release 0.3.0. Also found as `rollback-after-delete-kills-cluster`.

## How it showed

Each leader in turn threw a `NullPointerException` on its loop.

## The cause

A debt's list was chosen from the present configuration. For a removed group that was the wrong one, so the delete left a key for a row that
owed nothing.

## The fix

A debt leaves whichever list holds it. A store of an earlier release that has had a second index drops such keys when it is first opened,
and counts anew.

## The test

`RemovedGroupsTest.anImportedItemMayBeDeletedWhileItOwesARemovedGroup` and `UpgradedShardTest`.

## The cost

That first opening reads the row of each debt. Paying a bulk debt may read one more key.
