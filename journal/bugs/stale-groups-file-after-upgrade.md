# stale-groups-file-after-upgrade

Status: fixed
Rank: 3

After an upgrade and a change of groups, `groups.yaml` at the top of a backup folder did not suit the newest point.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

`restore` exited 2, and named the right file.

## The cause

The file was replaced only when the earlier release's points were dropped.

## The fix

Each backup replaces it, if the earlier release's last point has a file of its own under `points/`.

## The test

`BackupFolderTest.groupsAtTheTopAreTheNewestPointsIfTheEarlierReleasesPointHasItsOwn`

## The cost

To go back to 0.3.0 after a change of groups, start with the file that its `restore --list` names. In a folder of 0.2.0 or earlier the file is that point's only one, so it stays,
and a later point's must be taken from `restore --list`.
