# unserved-age-restarts-at-fan-out

Status: fixed
Rank: 3

If a parent's copies reached a shard late, and search was then late too, `status` understated how long the change had not been served.

## Who found it

An independent tester, a model that wrote none of the code, with a checker of its own on real processes. 0.3.0 has it too.

## How it showed

A ban was not in force 15 s after its acknowledgement, and `unserved_ms` said 3 s.

## The cause

The parent's shard counts a change until it has spread. From then on the items' shards did, from when they took their copies.

## The fix

When a change that took over 250 ms has spread, its shard tells each shard its age. They count from there until their copies are in the cut (`LateCopies`).

## The test

`CopyRoomTest.lateCopiesAreUnservedSinceTheirParentChanged`

## The cost

One more message to each shard for such changes. The figure may still be short by those 250 ms, or by more if the message is lost or late.

## What was set aside

Sending the age with the copies. A round that waits at a frozen leader would arrive with the age at which it was sent.
