# late-child-of-deleted-item-stalls-cluster

Status: fixed
Rank: 2

One late child of a deleted item with a long list held every replica's loop. No release had this.

## Who found it, and how it showed

A tester of the fixes, a model that wrote none of them, on real nodes. With 20,000 children, another item's edit took 17 s.

## The cause

By reading, `Remnants.keeping` decoded the whole list again for each child, and `LinkingChildren` rebuilt it for each child of the line.

## The fix

The first went with [the special cases for late links](late-link-of-deleted-item-misses-ban.md). A line is now merged in one pass. The tester's case takes 0.6 s.

## The test

`KeptToHideTest.lateChildrenAreMergedIntoTheKeptOnesByKey` checks the merge. No test fails without the fix, since that would need a limit of time.

## The cost

None.
