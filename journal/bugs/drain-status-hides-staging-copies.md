# drain-status-hides-staging-copies

Status: fixed
Rank: 1

`drain` said to stop a node once `status` listed no shard on it, but `status` never listed staging followers, so the shard lost its majority.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

Two drained followers were stopped as told, and a delete was still refused 90 s later.

## The cause

The table of shards had no column for staging, and nothing showed control seats, keepers or assemblers.

## The fix

A draining node has `duties_left`, of every kind, and the text says `drained: safe to stop` once there are none. `drain` tells the operator to wait
for that. The table has the staging column.

## The test

`HealingTest.aDrainedNodeHasDutiesUntilItsLastCopyHasMoved`.

## The cost

A new column and a new field in `status`.
