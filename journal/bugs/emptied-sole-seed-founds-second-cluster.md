# emptied-sole-seed-founds-second-cluster

Status: fixed
Rank: 1

A sole seed that returned with an empty folder founded a second cluster beside its own, and acknowledged writes.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

After it had been forgotten, the seed served only its own new item, and `status` was healthy on both sides.

## The cause

A lone founder takes a second of silence to mean that there is no cluster. Only the control leader called it, and only while it was a member.

## The fix

Every member of the control group calls each founder that is not alive, four times a second and for ever. They also call while they have no leader.

A second was too short for a machine that has been away: a peer's dial waits a second between its SYNs, and a dead connection is given up after 4 s. So
a lone founder at any address but loopback listens for 10 s. If it has founded a cluster and a node of another one calls it, its `status` says so.

## The test

`JoiningTest.theOnlySeedRejoinsAlsoOnceItHasBeenForgotten`, `theOnlySeedRejoinsThoughItsPeersNeedSomeSecondsToReachIt` and
`anOnlySeedThatHasFoundedASecondClusterSaysSoWhileTheFirstCallsIt`.

## The cost

An empty node at a seed's address joins the cluster, until the members are started with other `--seeds`. The first start of a lone
founder on a network takes 9 s longer.

## What remains

An empty sole seed with `--nodes 1` that no member can reach in its first 10 s is in exactly the state of a first start. Only founding by an
explicit command could tell them apart, and that would break every documented first start. The manual states this case.
