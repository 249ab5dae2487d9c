# backup-succeeds-on-missing-base

Status: fixed
Rank: 1

`backup` went on reporting success when a file that it builds on was gone.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

Every later run was incremental and exited 0, and none could be restored.

## The cause

`canAddTo` looked only at the manifest.

## The fix

A run checks the checksum of every file of its base. If one is wrong or missing, it names the file and takes a full backup.

## The test

`RestoreTest.runDoesNotBuildOnAFileThatIsGoneAndNoRestoreOnATombstone`

## What it cost

Each incremental run reads its whole base once.
