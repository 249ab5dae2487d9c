# hung-disk-keeps-leading

Status: fixed
Rank: 1

A leader whose disk hung kept its leadership and refused every write, while `status` said healthy.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

With fsync stopped on one node of three, writes went on until a sixteenth of its heap awaited the disk. From then on its shards answered `unavailable`
for as long as the disk hung.

## The cause

The log counted as failing only when a write returned an error. Nothing timed an fsync, and heartbeats need no disk, so there was no election.

## The fix

`SharedLog` times the batch on its way, in ticks, so that a pause of the process does not count. After 5 s it is failing: the node hands over, tells
its peers, takes no entries and is named in `status`. A leader whose backlog is full hands over after 1 s already.

## The test

`BadDiskTest.leaderWhoseDiskHangsOrFailsHandsOverAndSaysSo` and `busyLeaderWhoseDiskHangsHandsOverSoonAfterItHasToRefuseWrites`.

## The cost

While an fsync takes over 5 s on a majority, writes are refused at once, where they timed out before.
