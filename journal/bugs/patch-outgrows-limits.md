# patch-outgrows-limits

Status: fixed
Rank: 1

`patch` grew a group past every size limit, until the nodes ran out of heap.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

Patches of 1 MB, each to another field, were all `applied`. At about 34 MB two of three nodes ended with `OutOfMemoryError`.

## The cause

Only the patch was checked, and never the merged value. The same held for an amendment with unchanged fields.

## The fix

A patch, an add or an amendment that grows a group past 2 MiB is `invalid`. A group that is too large already may shrink. It is a rule of the new
edition, so logs of 0.3.0 replay as they did. The leader sizes such a change by its merged value.

## The test

`WriteRulesTest.mergeGrowsNoGroupPastItsLimitButMayShrinkOneThatIs`

## What it cost

A patch that 0.3.0 took, against its own documents, is refused.
