# damaged-manifest-stops-every-point

Status: fixed
Rank: 3

One damaged `manifest.json` stopped every restore from its folder and every backup into it, though `points/` had a copy.

## Who found it

A model that read the code. An independent tester, another model, then showed on real processes that an old point's manifest also stopped the second run of a restore.

## How it showed

With the manifest at the top cut short, `restore --list` listed nothing and failed.

## The cause

Both commands read the top manifest first, and listing the points failed at the first one that could not be read.

## The fix

A damaged manifest is named and passed over. Each run that ended well has left two, so the other one serves. If a point has lost its last, a restore that would have chosen it is refused, and
names the `--at` of the point before. No part is deleted until that point would have been dropped, since nothing tells which ones it needs.

## The test

`BackupFolderTest.damagedManifestCostsOnlyItsOwnPointAndNoOlderOneIsRestoredInItsPlace`

## The cost

A folder with such a point does not shrink for up to `--keep-days`.
