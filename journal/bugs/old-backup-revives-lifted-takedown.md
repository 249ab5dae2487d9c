# old-backup-revives-lifted-takedown

Status: fixed
Rank: 2

Restoring an incremental backup of 0.2.0 put a long-lifted takedown on a tombstone, where it hid the id's next item.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

The new item was hidden by version 1, although version 2 had lifted it before the backup.

## The cause

Runs load newest first. The older run's takedown met the newer run's tombstone, and passed for one that came after the delete.

## The fix

In a backup of 0.1.0 or 0.2.0, an older run's lines are skipped for the ids that a newer run deleted.

## The test

`BackupTest.olderRunOfTheSecondReleasePutsNoTakedownOnATombstone`

## What it cost

The command holds those ids in memory.
