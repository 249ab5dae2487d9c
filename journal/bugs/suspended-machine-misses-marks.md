# suspended-machine-misses-marks

Status: fixed
Rank: 2

A machine that woke from a suspension gave stale replies without a mark, and took a revoked key for up to 2 s more.

## Who found it

An independent tester, a model that wrote none of the code. Its machine was probably paused during `faults --fault random-in-splits --workload sight`.

## How it showed

Every wall clock leapt by 16 s, and no monotonic clock did. For 0.3 s, 45 replies showed scheduled items as of the earlier time.

## The cause

The age of a proof, of a fan-out and of a node's copy of the keys went by the monotonic clock alone.

## The fix

They go by [a clock that also counts the wall clock's leaps](../ages-by-two-clocks.md). A node also drops proofs that are dated in its future.

## The test

These failed without their part of the fix:

- `WatermarksTest`: `proofsAgeWhileEveryMachineIsSuspended`, `proofsAgeWhileOneMachineIsSuspended` and, with three nodes, `leaderWhoseClocksBothStoodStillBelievesNoProofFromItsFuture`
- `BansTest.copiesAreLateIfEveryMachineWasSuspendedOnTheirWay`
- `KeysTest`: `revocationBindsANodeWhoseMachineWasSuspended` and `theLeaseRunsOutWhileTheMachineIsSuspended`

## The cost

A node whose wall clock is set ahead marks its replies until its next proofs arrive. While the control group is away, such a leap also uses up that node's lease on the keys, unless a peer vouches for them.
