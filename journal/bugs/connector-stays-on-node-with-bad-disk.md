# connector-stays-on-node-with-bad-disk

Status: fixed
Rank: 1

One full or hanging disk stopped a whole PostgreSQL source, and its takedowns.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

The connector's disk filled, and a transaction of 9 MB came. A later takedown was still served after 75 s, though three nodes were sound.

## The cause

A connector sorts large transactions on its disk, and the planner moved it only off a dead node. A node noticed a bad disk only by writing its log, which one with only the `source` role never does.

## The fix

`DiskWatch` tries the disk of a node that runs a connector each second, and hears the log. Its verdict goes with the heartbeat, and stands for 30 s after the last failure.
The planner moves a connector off such a node at once. If no node is sound, any live one may run it. Before, a dead node's connector did not go to one with a failing disk.

## The test

`HealingTest.aConnectorLeavesABadDiskWhileASoundNodeCanTakeIt`, for a full, a failing and a hanging disk. All three failed without the fix.

## The cost

One small durable write a second on a node that runs a connector. `Member` has a new field, which 0.5.0 ignores.

## What remains

If every node with the `source` role has a bad disk, a transaction of over 8 MiB still waits for one, and replies name the source.
