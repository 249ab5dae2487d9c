# restart-on-full-disks-stops-searches

Status: fixed
Rank: 2

With under 128 MiB free on two of three disks, restarting those nodes stopped all searches until there was room.

## Who found it, and how it showed

A tester, a model that wrote none of the code, found it before 0.6.0 was released. Two disks had 100 MiB free, and their nodes were restarted one after the other. Every search then got 503 through every node.

## The cause

A restarted keeper counts only once the control group has committed a new epoch. That group's writes stopped at the same mark as a shard's, so each restart used up one keeper. Joins and drains failed likewise.

## The fix

Entries have an `Urgency`. The control group's are taken down to 8 MiB by a leader, and 4 MiB by a follower. A leader without that room hands over to a voter that has it.
A shard's follower takes the empty entry that opens a term down to 4 MiB too. Without that, a restart of all nodes with 30 MiB free left no shard a leader, and searches for words failed.

## The test

`MetadataTest.disksThatAreTooFullForShardsStillTakeWrites` and `ReplicationTest.disksWithoutRoomForWritesStillElectALeaderThatReads`.

## The cost

`Envelope` has two more flags. A node of 0.5.0 sends neither, and counts as full for every entry, as it is. Under 8 MiB on most of its disks the control group still takes no write, so a restart there still costs a keeper.
