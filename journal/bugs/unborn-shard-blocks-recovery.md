# unborn-shard-blocks-recovery

Status: fixed
Rank: 2

If the control group was lost just after a collection was made, `freshet recover` refused for good, because the new shard had no leader.

## Who found it, and how it showed

`freshet simulate --scenario recovery --collections --nodes 7 --seed 11`. No release had the fault.

## The cause

A recovery needs a leader of every shard that serves. A group is founded only once all its founders have heard of it, and one of them had not.

## The fix

Each node reports the shards whose groups its disk knows to be founded. If most founders of an unfounded shard answer and none has joined, the shard holds nothing, and its cut begins at 0.
A shard that some node has joined still needs its leader.

## The test

`control.CollectionsTest.shardThatHasNoGroupYetDoesNotStandInTheWayOfARecovery`, which fails without the fix.
