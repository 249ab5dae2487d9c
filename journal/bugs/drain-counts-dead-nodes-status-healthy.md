# drain-counts-dead-nodes-status-healthy

Status: fixed
Rank: 2

`drain` counted dead nodes as room, and `status` then said Healthy while every shard had a dead copy.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

Two dead nodes of four were drained. One stayed a copy of all shards for good, and `status --check` exited 0.

## The cause

The check for room ignored whether a node lived, and `status` left out every draining node.

## The fix

Only live nodes with a working disk count as room. A dead node that is drained is a problem while it has any duty.

## The test

`HealingTest.aDeadNodeIsNoRoomForADrain` and `aDeadNodeThatIsDrainedIsNamedWhileItHoldsCopies`.

## The cost

A drain is also refused while the node that would take over is only restarting.
