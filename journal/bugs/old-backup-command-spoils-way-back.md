# old-backup-command-spoils-way-back

Status: fixed
Rank: 2

One more run of an earlier release's `freshet backup`, after the cluster was upgraded, left a folder that that release could no longer restore.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. The run exited with 0, and 0.2.0's `restore` then failed with `unknown key 'cell'`. 0.1.0 and 0.2.0 keep one manifest, so the point from before the upgrade was gone.

## The cause

`GET /v1/backup/rows` gave lines of format 4 to any caller, and the old command put them under a manifest of its own format.

## The fix

The command names its format, and the cluster refuses an earlier one. The old commands name none, and are known by the `User-Agent` of the JDK's HTTP client. A run that fails leaves its manifest alone.

Demanding the parameter of every caller was weighed and dropped, since it would stop all other programs that read the route. The command sends it only to a cluster that announces a format, so it still backs up one that is not upgraded yet.

## The test

`BackupFolderTest.earlierReleasesCommandGetsNoRowsToPutUnderItsOwnManifest`

## The cost

A scheduled backup fails, with a message that says why, until its command is upgraded. A program that reads the route with the JDK's `HttpClient` must add `format=4`. A proxy that replaces the `User-Agent` defeats the guard.
