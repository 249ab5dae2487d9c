# split-waits-for-removed-linked-group

Status: fixed
Rank: 2

After the only linked group was removed while its source wrote, a split never ended.

## Who found it

An independent tester, a model that wrote none of the code, found it on release 0.3.0. Also found as `removed-link-stalls-split`.

## How it showed

The split stayed at `dropping`, and `status` was healthy.

## The cause

A split waits for the parents' changes from before its seal, and a shard with no linked group did no work on them.

## The fix

They are finished whether or not their group is configured. That is safe now that a returning group is compared with its parents.

## The test

`RemovedGroupsTest.aSplitEndsThoughTheOnlyLinkedGroupWasRemovedDuringABan`.

## The cost

None.
