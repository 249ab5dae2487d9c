# restore-of-empty-backup-reports-failure

Status: fixed
Rank: 3

`freshet restore` of a backup without rows now and then said that it had failed, though the restore went on and ended well.

## Who found it, and how it showed

`DebeziumRandomMySqlTest`, which restores an empty backup to set its cluster up, failed once with "the cluster no longer loads under this configuration".

## The cause

The job announces that it takes parts, and waits until all have come. With none to wait for, it goes on at once. A command that saw that announcement then asked which parts were loaded, under a configuration that had been replaced.

## The fix

The command sends nothing if the backup has no parts.

## The test

`CarriedRestoreTest.aJobWithNoPartToWaitForMayHaveGoneOn`.

## The cost

None.
