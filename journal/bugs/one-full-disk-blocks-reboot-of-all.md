# one-full-disk-blocks-reboot-of-all

Status: open
Rank: 2

If all three nodes reboot while one disk has no free byte, the two sound nodes serve nothing. Nothing is lost.

## Who found it, and how it showed

A tester, a model that wrote none of the code. It kept one disk full, and started all nodes again with an empty `/dev/shm`. `status` said to start a node that was running.

## The cause

By reading: a witness must fsync the asker's tenure before it answers (`DiskCheck.confirm`), and a full log takes no write.

## The fix

None has been tried. The log needs room that is allocated beforehand for those records. A spare file that is deleted would lose the race with whatever fills the disk.

## The test

`testbed/open-bugs/core/one-full-disk-blocks-reboot-of-all`, which is expected to fail.

## The cost

None yet.
