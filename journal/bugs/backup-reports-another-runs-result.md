# backup-reports-another-runs-result

Status: fixed
Rank: 3

`backup --full` reported the result of the run that came after it.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, with two runs on one S3 folder.

## The cause

The command followed the job's name, and the cluster kept only the latest job of a name.

## The fix

The cluster keeps the ends of the last 32 backups, and the command reads its own by its id.

## The test

`BackupJobsTest`.

## The cost

One more write to the control group for each backup.
