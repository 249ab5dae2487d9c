# paired-witness-forgets-moved-folder

Status: fixed
Rank: 2

A paired node with a full disk let a copy of its partner's folder start, and later formed a majority with the original folder, which lost acknowledged writes.

## Found by

A review of [the failing witness](../failing-witness.md) together with [pairing](../absent-witness.md). No release has either.

## How it showed

The link between A and B was cut for a minute, so A paired with C, while C stayed free. A's disk filled. A copy of C's folder started on another machine, on B's saved word and on A's word from memory,
and acknowledged writes with B. Then A restarted, and so did C's original folder, with its note. The two elected a leader, and the group went back from entry 7 to entry 2.

## Cause

An answer from memory is safe because the witness must hear, at its next start, from a peer that has saved the tenure. A paired node asks only its partner, which here was the very disk whose tenure it had forgotten.
`RandomRebootsTest` cuts no link for a minute, so none of its pairings was one-sided.

## Fix

A witness confirms nothing from memory to a node that its disk names as a partner. It only says that its disk is failing, so that `status` names the remedy.
`status` now also names the failing disk of a partner that cannot end a pairing. It used to say to start that node, which was running.

## Test

`AbsentWitnessTest.pairedWitnessWithAFullDiskDoesNotForgetAMovedFolder`, and `statusNamesTheFullDiskOfAPartnerThatCannotEndThePairing`.

## Cost

None if both have paired, since the partner is then bound to the failing disk anyway. After a one-sided pairing, a rebooted partner waits until that disk takes writes again.
