# release-on-a-damaged-store-stops-node

Status: fixed
Rank: 3

A shard's leader whose store had just been damaged stopped its whole node when it heard of a release. No released version has this fault.

## How it showed

Seed 8 of the simulator's `random`, at 0383236a with the fix of [catch-up-waits-on-a-cut-link](catch-up-waits-on-a-cut-link.md), failed `nodes-keep-running`.

## The cause

Since 5d656bd9 a release reads the store, to find the oldest parent's change that has not spread. Only the leader's tick expected such a read to fail.

## The fix

Ticks and releases both go through `StagingService.stepLeader`, so the damage costs only the replica. That seed then passes, with the same fault at the same time. It has no test of its own.
