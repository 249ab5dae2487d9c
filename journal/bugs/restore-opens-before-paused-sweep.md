# restore-opens-before-paused-sweep

Status: fixed
Rank: 2

If a Kafka source was `paused` for a gap, `restore` opened the cluster during that source's sweep, and items that had been deleted since the backup were served until it ended.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

Twenty deleted items of a compacted topic were served for 3 to 6 s. It came with the closed restore, and was never released.

## The cause

Whether a source had caught up was read from the state that it shows, and `paused` is shown in place of the sweep.

## The fix

`Activity.isCaughtUp` also asks the sweep itself.

## The test

`EventsTest.pausedSourceHasNotCaughtUpUntilItsWithdrawalsAreDone`.

## The cost

None.
