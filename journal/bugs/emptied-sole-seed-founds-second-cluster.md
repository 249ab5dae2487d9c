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

## The test

`JoiningTest.theOnlySeedRejoinsAlsoOnceItHasBeenForgotten`.

## The cost

An empty node at a seed's address joins the cluster, until the members are started with other `--seeds`.

## What remains

An empty sole seed with `--nodes 1` that no member can reach in its first second is in exactly the state of a first start. Only founding by an
explicit command could tell them apart, and that would break every documented first start. The manual states this case.
