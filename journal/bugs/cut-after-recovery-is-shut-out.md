# cut-after-recovery-is-shut-out

Status: fixed
Rank: 1

After `freshet recover`, a cut that began anew was never readable, so a new collection answered no search, and a split to a 33rd shard would have stopped all searches.

## Who found it, and how it showed

`freshet simulate --scenario recovery --collections --nodes 7`, in four of twelve seeds. The search replicas of a collection that was made after a recovery never caught up. No release had the fault.

## The cause

The number of a cut's epoch carries its recovery in its high bits, and keepers refuse an epoch of an earlier recovery. The first epoch of a new range of shards always had the number 1.

## The fix

`KeeperPlanner.first` counts from the layout's recovery.

## The test

`control.CollectionsTest.recoveryKeepsEachAndOneThatIsMadeAfterItHasACut`, which fails without the fix. The split to a 33rd shard takes the same line, and has no test of its own.
