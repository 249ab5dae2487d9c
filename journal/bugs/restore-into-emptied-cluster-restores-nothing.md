# restore-into-emptied-cluster-restores-nothing

Status: fixed
Rank: 1

`restore` accepted a cluster that held only tombstones, restored nothing, and reported success.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

After a restore of the wrong point, a second one with `--at` exited 0 and served no item. One `add` that reached a new cluster first kept the backup's
counter out.

## The cause

"Empty" meant no living items, and a restore keeps whatever cell is there.

## The fix

A cluster with any row is refused, unless this very point is being resumed. While a backup loads, the cluster takes no other write.

## The test

`RestoreTest.runDoesNotBuildOnAFileThatIsGoneAndNoRestoreOnATombstone`, `clusterStaysClosedUntilItsVerdictsAreMadeAgainAlsoAcrossARestart`

## What it cost

Writers get 503 during the load.
