# new-backup-command-fails-on-old-cluster

Status: fixed
Rank: 3

Against a cluster that was not yet upgraded, each `freshet backup` after the first failed with `unknown parameter 'builds_on'`.

## Who found it

The fault run `upgrade --upgrade-from` 0.3.0, seed 41. It failed on two of its seven backups, and lost nothing.

## The cause

The command took every cluster for one of its own release. It sent a parameter that 0.3.0 refuses, and called that release's lines format 4,
so a run after the upgrade could have built on lines without the newer marks.

## The fix

A cluster that names no format gives format 3. Its backups are always full, and nothing builds on them. A run that meets the upgrade halfway starts again.

## The test

`BackupFolderTest.clusterOfAnEarlierReleaseIsCopiedWholeAndARunOutlastsItsUpgrade`, with a proxy that refuses what 0.3.0 does. The fault run is unchanged.

## The cost

No incremental backups until the cluster is upgraded too.
