# restore-forgets-id-spelling

Status: fixed
Rank: 2

After a restore, a PostgreSQL source took a new spelling of its `citext` ids unasked, so a taken-down item was served under its new id.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

A table's id became `citext` between the backup and the restore. The first cluster's source stopped for that, and the restored one did not.

## The cause

The spelling in use is kept in the control group, and the backup did not copy it.

## The fix

It is one more kind of the backup's state.

## The test

`RestoreTest.migrationSinceTheBackupRenamesNoItemUnasked`.

## The cost

None.

## What was set aside

Inferring the spelling from the staged ids. That would also cover a backup of an earlier release, and a renamed source, which still take the spelling that the tables call for at their first start.
