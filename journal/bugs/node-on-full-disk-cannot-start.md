# node-on-full-disk-cannot-start

Status: fixed
Rank: 2

If all three nodes reboot while one disk has no free byte, that node can fail to start, and the two sound nodes then serve nothing until it does or an operator vouches.

## Who found it, and how it showed

A model that wrote none of the fix of [one-full-disk-blocks-reboot-of-all](one-full-disk-blocks-reboot-of-all.md) ran `freshet faults --fault reboot-beside-full-disk --seed 7011 --rate 1000` once, on `f94cd6c5`.
The node exited with "cannot use the data folder", and "No space left on device" for `.trash`. The others still waited for it six minutes later, when the run was ended. The fault had passed its one earlier run.

## The cause

That fix lets a running node answer from memory. But `FileDisk` removed its folder `.trash` and made it again as it opened. That frees a block and asks for one, and whatever fills the disk may take it in between.

A start writes in one more place. RocksDB, Zstandard and Netty unpack their native libraries into `/tmp`, which on a machine with one disk is just as full.
All else that a start writes may fail without ending it: the log, the stores, the indexes, the saved map and the rehearsal's folder.

## The fix

`.trash` is emptied, and stays. If it is missing and cannot be made, it is made when it is first needed. If `/tmp` has under 64 MiB free, `bin/freshet` has a node unpack its libraries into `/dev/shm`.

## The test

`FileDiskTest.openingAgainEmptiesTheTrashAndMakesNoNewName` and `opensThoughTheTrashCannotBeMadeAndMakesItLater`, and the command above. The faults with reboots now fail at once if a node exits, or if new writes are not served within 60 s.
The start with a full `/tmp` was tried once, in a mount namespace, and has no test.

## The cost

A node still cannot start if `/tmp` is full and `/dev/shm` is mounted `noexec`, as in Docker. The Helm chart gives `/tmp` a volume of its own.
