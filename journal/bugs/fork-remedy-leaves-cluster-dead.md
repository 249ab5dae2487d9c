# fork-remedy-leaves-cluster-dead

Status: fixed
Rank: 2

After "has forked" on three nodes, the surviving history was down for good, and the manual's remedy could not work.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

After a wrong `vouch`, the returning node told the vouched one that its disk was old, and then stopped for the fork. One node of three was left.

## The cause

A vouched disk was still judged by the state in which it had started, although its replicas had voted and acknowledged since.

## The fix

The stamp counts how often the disk was vouched for, and that decides before all else. What a peer knew before is void, and a copy from before the
`vouch` is old. A leader also goes back for a follower whose log has become shorter, which the library would not.

## The test

`LastCopyTest.historyThatWasVouchedForGoesOnWhenTheOtherReturns`.

## The cost

A peer can no longer undo a wrong `vouch`. A new field in the stamp.
