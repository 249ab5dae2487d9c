# woken-gateway-serves-closed-cluster

Status: fixed
Rank: 2

A node that was frozen when `restore` closed the cluster served items whose takedowns were not loaded yet, and took a write that kept the backup's value out.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

Ten of ten gets served a taken-down item, and a counter of 1,000 was 1 for good. `restore` exited 0.

## The cause

Only the gateway checked that the cluster was open, against its own map, and closing waits only for live nodes. A request that was already waiting, as the feed's may, was not checked again either.

## The fix

While a backup is loaded, a shard's leader throttles all changes but the restore's.

Queries, and the reads of the feed and of backups, name the version of the gateway's configuration. While the cluster is closed, a replica refuses an older one. No replica holds a restored row before it has heard of the restore. The
gateway checks again once it has its answer.

## The test

`ClosedClusterTest`, in which one simulated node hears nothing from the control group.

## The cost

A new field in two kinds of request.

## What was set aside

Refusing every query at the replicas. A node that starts during a restore would wait out its probes. Refusing to restore while a node is away would forbid restores that work.
