# node-on-full-disk-cannot-start

Status: open
Rank: 2

If all three nodes reboot while one disk has no free byte, that node can fail to start, and the two sound nodes then serve nothing until it does or an operator vouches.

## Who found it, and how it showed

A model that wrote none of the fix of [one-full-disk-blocks-reboot-of-all](one-full-disk-blocks-reboot-of-all.md) ran `freshet faults --fault reboot-beside-full-disk --seed 7011 --rate 1000` once, on `f94cd6c5`.
The node exited with "cannot use the data folder", and "No space left on device" for `.trash`. The others still waited for it six minutes later, when the run was ended. The fault had passed its one earlier run.

## The cause

That fix lets a running node answer from memory. But `FileDisk` needs a block for its folder `.trash` as it opens, so the node never gets that far. Why the earlier run had that block is not known.

## The fix

None has been tried. Opening a folder must need no free block.

## The test

The command above. It is not known whether it fails each time, and it has no time limit of its own for this wait. There is no case in `testbed/open-bugs` yet.

## The cost

None yet.
