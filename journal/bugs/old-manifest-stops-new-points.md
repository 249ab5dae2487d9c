# old-manifest-stops-new-points

Status: fixed
Rank: 3

Damage to the only manifest of 0.2.0's point made the sound points in `format-4/` be refused too.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

`restore --list` and `backup` exited 2.

## The cause

The outer and the inner folder were each refused if they had damage and no sound manifest.

## The fix

The two are judged together. The damaged point's files stay until a later point has passed `--keep-days`.

## The test

`BackupFolderTest.earlierReleasesOnlyManifestIsDamagedAndLaterPointsGoOn`

## The cost

None.
