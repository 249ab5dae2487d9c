# late-verdict-condemns-new-replica

Status: fixed
Rank: 3

With two staging copies, a folder from before its node held a shard could be put back unnoticed, and a later restart then gave up the whole replica that had joined on it.

## Who found it

`RandomFaultsTest.soTheyDoWithTwoCopies`, with seed 1003. A model traced it later.

## How it showed

The other node lost its disk 3 s after that verdict, so both replicas were set aside and the group never had a leader again. It was not run on real processes.

## The cause

The old disk knew no peer, so it showed its stamp to nobody. Its partner learnt that the replica was lost, removed it, forgot the stamp, and added the node anew. A former
member still remembered the stamp. It was heard only after the next restart, when the new replica counted as one that had come with the disk.

With three copies the new replica is added before the old one is removed, so the leader still knows the stamp and judges it.

## The fix

A node that says that its replica is lost also shows its stamp to the asker. The old disk is condemned, and takes a new identity, before anything joins on it.

## The test

`LastCopyTest.replicaThatJoinedOnAnOldDiskIsNotCondemnedByAFormerPeer`

## The cost

None.

## What was set aside

A new identity at each start of a disk that holds no replica. It needs new incarnations too, and a founder that restarts while its group is founded would lose its place.
