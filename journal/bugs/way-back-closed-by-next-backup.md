# way-back-closed-by-next-backup

Status: fixed
Rank: 3

The first backup after the upgrade, into the usual folder, made 0.3.0 refuse that folder, and with it the backup that was taken as the way back.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

The old `restore` said that the manifest is of format 4. No data was lost.

## The cause

The old command reads every manifest of a folder before it chooses a point. The new one replaced the manifest at the top, and added its own under `points/`.

## The fix

In a folder of an earlier release, new points go into the inner folder `format-4/`, which no earlier release reads. The old files stay as they are until their points pass `--keep-days`.
The new `restore` sees the points of both.

## The test

`BackupFolderTest.earlierReleasesPointStaysAsItWasUntilItIsTooOldToKeep`

## The cost

While an old point is kept, `groups.yaml` at the top is that point's. A restore of a later point applies its own configuration, or names its own file if the two do not suit each other.

## What did not work

At first only the upgrade's step was changed, to ask for a folder of its own. A scheduled backup still closed the way back.

Refusing to add to a folder of an older format was set aside. Every scheduled backup would then fail after the upgrade.
