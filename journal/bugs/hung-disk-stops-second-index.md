# hung-disk-stops-second-index

Status: fixed
Rank: 3

One hanging disk of three kept a second index at 0%.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

A value was added to `hide_when`, and the item that it named was still served after 60 s.

## The cause

The switch waited for every live node, and one with a bad disk is alive.

## The fix

It leaves out a node whose disk is bad, as it does a dead one, unless the shard has no other.

## The test

`TightBuildTest.aHangingDiskDoesNotHoldUpTheSwitch`.

## The cost

That node serves the shard again only once it has built the new index.

## What remains

`config plan` through the node with the hanging disk still waits for it.
