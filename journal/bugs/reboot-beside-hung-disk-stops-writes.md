# reboot-beside-hung-disk-stops-writes

Status: fixed
Rank: 2

A node that rebooted while a peer's disk hung waited for that disk, so the cluster took no writes.

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

Writes stopped for 66 s, until the disk returned. `status` said to start the peer, which was running, and did not name its disk.

## Cause

That of [one-full-disk-blocks-reboot-of-all](one-full-disk-blocks-reboot-of-all.md): a witness answered only after an fsync.

## Fix

[A witness may answer from memory](../failing-witness.md).

## Test

`FailingWitnessTest`, and the fault `reboot-beside-hung-disk`.

## Cost

A disk counts as hung after 5 s, so a reboot within those waits for the rest of them.
