# way-back-closed-by-next-backup

Status: fixed
Rank: 3

The first backup after the upgrade, into the usual folder, made 0.3.0 refuse that folder, and with it the backup that was taken as the way back.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

The old `restore` said that the manifest is of format 4. No data was lost.

## The cause

The upgrade's steps said only to take a backup, and the old command reads every manifest of a folder before it chooses a point.

## The fix

The released command cannot change, so the step was wrong. It now says to keep that backup in a folder of its own. The tester's script follows the old step, and still exits 1.

## The test

None, since only the upgrade's step changed.

## The cost

None.

## What was set aside

Refusing to add to a folder of an older format. Every scheduled backup would then fail after the upgrade, which is worse.
