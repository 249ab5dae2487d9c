# audit-during-restore-lifts-takedown

Status: fixed
Rank: 2

The background audit of a lookup ran while `restore` loaded, and its writes kept the backup's takedowns out for good.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

The restored cluster served 300 taken-down items, and `restore` exited 0.

## The cause

Only the HTTP route refused writes during the load. The audit met a row whose takedown was still to come, and stored the lookup's 404 as an empty value at a higher version. The backup's cell was then `superseded`.

## The fix

The shard itself takes only the restore's changes during the load, as in [woken-gateway-serves-closed-cluster](woken-gateway-serves-closed-cluster.md). Lookups and derivations start after the load.
No source audit runs until the cluster is open, since derived and linked takedowns are still being made.

## The test

`ClosedClusterTest.shardsTakeOnlyTheBackupsRowsUntilTheyAreLoaded` and `RestoreTest.noAuditRunsAgainstRowsThatAreStillBeingLoaded`

## The cost

Derivations no longer overlap the load, so a restore that waits for one takes longer.
