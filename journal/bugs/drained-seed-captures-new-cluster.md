# drained-seed-captures-new-cluster

Status: fixed
Rank: 2

A cluster took in a whole new one, whose writes then changed its data, if a former founder's emptied machine was a seed of the new one.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

Both new nodes served the old cluster's items, and a delete that was sent to them deleted one. No status had a problem.

## The cause

Since [emptied-sole-seed-founds-second-cluster](emptied-sole-seed-founds-second-cluster.md), the control group calls an absent founder for ever. A node
without a cluster followed any caller, whatever its own seeds were.

## The fix

The call names the caller's founders. A node ignores it if it has a founder that is not among those, unless the caller is one of its seeds.

## The test

`JoiningTest.aFormerFoundersAddressMayGoToANewClusterWithOtherSeeds`.

## The cost

One field in the call.

## What remains

The same by other ways: [stopped-node-address-captures-new-cluster](stopped-node-address-captures-new-cluster.md).
An empty node at a founder's address whose seeds name no new founder still joins, since it looks exactly like that founder after a wipe.
