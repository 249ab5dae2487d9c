# failed-backup-keeps-its-parts

Status: fixed
Rank: 3

The parts of failed backups stayed until a run succeeded, and could take the room that it needed.

## Who found it, and how it showed

A tester, a model that wrote none of the code, left it as a lead. `BackupRunTest` showed it.

## The cause

Only adding a point removed the parts that no manifest names.

## The fix

A run removes them before it writes any, unless it goes on with an earlier attempt or a manifest is damaged. On a disk it also does so when it fails.
In S3 they stay until the next run, since another node may take the job over.

Two more leads about the folder's lock were mended with it, by reading. Each removal now confirms the lock after it has listed the files, so a run that stood still spares its successor's parts.
And the folder's cluster is compared again under the lock, so two clusters cannot both begin in one empty folder.

## The test

`BackupRunTest`.

## The cost

A run reads the manifests and lists the folder once more.
