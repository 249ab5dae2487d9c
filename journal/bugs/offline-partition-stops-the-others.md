# offline-partition-stops-the-others

Status: fixed
Rank: 3

A connector that started while one partition had no leader read none of the others.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. A takedown in a sound partition was still served after 75 s, with its source named.

## The cause

`StartingPoints.find` asked for all partitions' oldest offsets at once, which waits a minute and throws.

## The fix

A reader starts the partitions that have a leader, and keeps the others' offsets in the checkpoint. A leader's return takes a new reader.
If the group's coordinator does not answer within 5 s, the cluster's own copy of the offsets stands in. No test covers that part.

## The test

`OffsetsTest.partitionWithoutALeaderStopsNoOtherAndGoesOnWhereItWas`, with two real brokers.

## The cost

A topic that was never read still waits until all its partitions have leaders. The source's other topics do not.
