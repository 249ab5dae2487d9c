# disk-lost-twice-wedges-group

Status: fixed
Rank: 2

If one node lost its disk again just as its new replica got its vote, the group never had a leader again, though two sound nodes held everything.

## Found by

`RandomRebootsTest`, in 7 of its first 500 seeds. Release 0.6.0 has the same code.

## How it showed

The group had four voters, of which two were dead incarnations at one address. The other two were no majority, and no node waited for a witness, so `status` had no remedy.

## Cause

A replica was replaced like one that moves: promote the new one, and then remove the old. The earlier random test damages only one disk in a round, so it never met this.

## Fix

A node's former replica is removed just before its new one is promoted. The dead vote was of no use to any majority.

## Test

`DiskCheckTest.nodeThatLosesItsDiskAgainAtAnyStepOfItsReturnStillRejoins`.

## Cost

For one round of 200 ms the group has two voters in place of four. Either way it needs both sound nodes meanwhile.
