# one-full-disk-blocks-reboot-of-all

Status: fixed
Rank: 2

If all three nodes reboot while one disk has no free byte, the two sound nodes serve nothing. Nothing is lost.

## Who found it, and how it showed

A tester, a model that wrote none of the code. It kept one disk full, and started all nodes again with an empty `/dev/shm`. `status` said to start a node that was running.

## The cause

By reading: a witness must fsync the asker's tenure before it answers (`DiskCheck.confirm`), and a full log takes no write.

## The fix

A witness whose disk takes no writes answers from memory. [The journal entry](../failing-witness.md) says why that is safe. The first idea, room that is allocated beforehand, would not have helped a disk that hangs.

## The test

`FailingWitnessTest`, `RandomRebootsTest`, and the fault `reboot-beside-full-disk`.

## The cost

It holds only from `upgrade finish` on. The sound nodes still wait if the bad disk alone holds the newest entry, and `status` then names that disk.
