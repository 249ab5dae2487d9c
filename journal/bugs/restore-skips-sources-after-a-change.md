# restore-skips-sources-after-a-change

Status: fixed
Rank: 2

If the configuration was changed between two runs of `restore`, the second could open the cluster without the backup's sources, and serve what they had taken down since.

## Who found it

An independent tester, a model that wrote none of the code, by reading.

## How it showed

By the code, the second run exited 0. After the old cluster had added a point, it was refused instead, with the advice to start anew. Neither was released.

## The cause

Any changed configuration was taken for the operator's choice of sources. And a second run took the newest point, not the one that it had begun.

## The fix

A configuration with no sources is refused unless `--open-early` is given. Without `--at`, a run goes on with the point that the cluster has begun.

## The test

`RestoreTest.migrationSinceTheBackupRenamesNoItemUnasked`, in its first half.

## The cost

None.
