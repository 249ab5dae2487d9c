# new-backup-command-hides-points-from-old-cluster

Status: fixed
Rank: 2

When this release's `backup` copied a cluster of 0.3.0, that release's `restore` saw only the first point, and after `--keep-days` none.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. After two runs, 0.3.0 restored the older point and exited 0.

## The cause

[new-backup-command-fails-on-old-cluster](new-backup-command-fails-on-old-cluster.md) gave such points format 3. But a point went into the inner folder whenever the last outer one was older than the command's format, and not than its own.

## The fix

The folder is chosen by the format of the point. A run starts again if the cluster is upgraded between its first two calls.

## The test

`BackupFolderTest.clusterOfAnEarlierReleaseIsCopiedWholeAndARunOutlastsItsUpgrade`, with two more assertions.

## The cost

None. A point of a 0.2.0 cluster still has format 3, which only 0.3.0 and later restore, and a 0.1.0 cluster needs its own command.
