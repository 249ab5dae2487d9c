# slow-clock-holds-the-time-unmarked

Status: fixed
Rank: 2

With `serve`, one slow clock and another node down, the cluster's time stood still. Expired items were served, and no reply said `lagging`.

## Who found it

An independent tester, a model that wrote none of the code, with `faults --workload sight --fault slow-clock-and-kill`.

## How it showed

140 of 1,510 reads showed a time that was over 5 s old, with no mark.

## The cause

The time is one that most clocks have reached, and a silent keeper counts as having reached none. So of two clocks the slower decides. That is the safe choice for an embargo, but replies were marked only by the shards' writes.

## The fix

The leader also works out the time as if the silent keepers were ahead. The difference is how far the time may be behind, and it believes no shard to be more current than that.

## The test

`CutTest.noShardCountsAsCurrentWhileTheClocksThatAnswerDisagree`, which failed before, and `SightUnderFaultsTest`.

## The cost

One fast clock beside a dead node marks replies too, since nobody can tell that case from this one. Under `serve`, a frozen keeper makes each tick wait a second for it, and proofs are that much older.

## What was set aside

Moving the time on by the leader's stopwatch. It would lose time at each election, and all of it after a restart with a clock that was reset.
