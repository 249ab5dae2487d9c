# backup-of-half-restored-cluster

Status: fixed
Rank: 2

`backup` succeeded on a cluster that a restore was still loading, and that point restored items without their takedowns.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

The second restore served 5,971 items that had been taken down in every state that a client ever saw.

## The cause

The backup's routes did not look at whether the cluster was closed.

## The fix

They refuse while it is.

## The test

`RestoreTest.clusterStaysClosedUntilItsVerdictsAreMadeAgainAlsoAcrossARestart`.

## The cost

A cluster has no backup of its own until its restore has ended.
