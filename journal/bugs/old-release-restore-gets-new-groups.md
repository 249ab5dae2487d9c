# old-release-restore-gets-new-groups

Status: open
Rank: 3

If 0.4.0 has added a point with other groups to a backup folder of 0.3.0, going back to 0.3.0 with the folder's top `groups.yaml` fails on the first `restore`, with exit 2.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. The message was "another change is under way", and a second run restored everything.

## The cause

Since [stale-groups-file-after-upgrade](stale-groups-file-after-upgrade.md), the top file is the newest point's. 0.3.0 sees only its own points, and presumably trips over the change of configuration that it then begins.

## The attempt

Both ways were built: one file cannot suit both releases, and the old one made today's restore fail for good. `restore --list` of 0.3.0 names the right file, as the changelog says.

## The test

`testbed/open-bugs/old-release-restore-gets-new-groups`

## The cost

None.
