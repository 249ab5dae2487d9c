# older-release-wipes-cluster

Status: fixed
Rank: 1

Starting 0.2.0 once on 0.3.0's folders made the nodes discard all their replicas when 0.3.0 was started again.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

All three nodes logged "This disk is an old copy" and deleted their logs. No group had a leader again.

## The cause

0.3.0 added the tenure without raising the folder's format. So 0.2.0 opened the folder, and rewrote the disk's state without its tenure, while peers
kept the one that they had seen. A lower tenure alone condemned a disk, and a condemned log was deleted at once.

## The fix

The folder's format is now 2, written before any other file, so every earlier release refuses it. For folders that 0.2.0 has already touched, a higher
tenure alone no longer condemns: the node takes a still higher one and asks its witnesses, which compare counts and positions
([tried-old-copy-condemns-true-disk](tried-old-copy-condemns-true-disk.md)). A log that is condemned is kept
([old-stamp-erases-only-copy](old-stamp-erases-only-copy.md)).

## The test

`LastCopyTest.foldersOfAnEarlierReleaseThatHaveLostTheirTenuresKeepTheirReplicas`, and `FileDiskTest` for the format.

## The cost

There is no way back to an earlier release but a backup.

## What remains

Logs that 0.3.0 has already deleted are gone.
