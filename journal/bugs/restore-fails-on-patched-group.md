# restore-fails-on-patched-group

Status: fixed
Rank: 1

Patches grew a group past 2 MiB, and then no backup of the cluster could be restored. Also found as `patched-group-breaks-restore`.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

`backup` exited 0. `restore` stopped at that line, and loaded nothing after it.

## The cause

A backup's line was held to the limits of a new write, which stored data could pass. And the first refused line ended the restore.

## The fix

A backup's line is read with no limit on the size of its group or its text. A line that is still refused keeps no other out: the command loads the
rest, names it, and leaves the cluster closed until `--open-early`. New patches cannot grow a group so far: see
[patch-outgrows-limits](patch-outgrows-limits.md).

## The test

`SavedCellsTest.valuesAtEveryLimitComeBack`

## What it cost

An item still has to fit the new cluster's heap, as any item does.
