# oversized-group-after-upgrade

Status: fixed
Rank: 2

A group that 0.3.0 had grown past its limit failed every read of its item at 32 MiB, and stalled a split in silence at 8 MiB.

## Who found it

A model that read the code for the causes of [patch-outgrows-limits](patch-outgrows-limits.md). It was then shown on folders that 0.3.0 wrote.

## How it showed

0.3.0 took patches of 1 MB until it ran out of heap, at 36 MB of `json` or 16 MB of text under a heap of 1 GB. The new release started on those folders.
With 36 MB, a get of the item answered 400. With 12 MB, a split stood at 15% while `status` said healthy. No node died, though one was short of heap.

## The cause

The limit was checked only for new merges. A split moves a cell in one log entry, and took the refusal of a larger one for throttling.

## The fix

`RecordBuilder` serves a value of over 2 MiB as pending, and the index keeps it so when a later record leaves the value out. Each staging replica looks once
through the large values of an earlier release's store, in the background, and from then on follows every change (`OversizedValues`). `status` names what the leader has found.
No split begins while that look is under way, or while a value is too large to move. Once it is written smaller, it is served and the split begins.

## The test

`RecordBuilderTest.aValuePastTheLimitOfItsGroupIsPending`, `ShardIndexTest.aGroupThatIsPendingForItsSizeStaysSoWhenARecordLeavesItOut`,
`UpgradedShardTest.valuesPastTheLimitAreFoundInItsStoreAndListedUntilTheyShrink` and `SplitPlannerTest.noSplitBeginsThatAValueWouldStall`.

## What it cost

A group of over 2 MiB that 0.3.0 served without trouble is pending after the upgrade. The limit cannot follow the heap, since all replicas must serve the same.
Each replica reads its large values once more. A shard is not split even if the value would have stayed in it.

## What was weighed

A mark in the cell, set through the log, would come too late for the search replicas, which are built anew at the first start.
