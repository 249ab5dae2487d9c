# two-copies-stuck-on-former-folder

Status: fixed
Rank: 1

With two staging copies, a node that started once on an empty folder and then on its own again left its shard without a leader for good.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

All nodes were up, and one copy was whole. `status` advised starting a peer that was running, and `vouch` did not help.

## The cause

The group had healed with a new incarnation on the empty folder. The former folder held an earlier one, under another disk id that no stamp condemns. A
node called a replica lost only if it held none at all, so the other voter never went on alone.

## The fix

It also says so if it holds another incarnation whose members are older than the asker's.

## The test

`LastCopyTest.groupOfTwoHealsEachTimeThatANodeSwapsItsTwoFolders`.

## The cost

Old folders on both nodes at once now go on from the later one, where they used to wait. The disk check does not cover old disks on a majority.
