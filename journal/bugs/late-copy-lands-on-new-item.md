# late-copy-lands-on-new-item

Status: fixed
Rank: 2

A line with a version that was answered `deleted` lands on the new item, if a delayed copy of it arrives after a creation that came in another request.

## Who found it

An independent tester, a model that wrote none of the code, in a recorded run on real processes.

## How it showed

A put timed out at a gateway that was cut off. Its resend was answered `deleted`, the id was created again, and after the heal the new item had the value.

## The cause

The copy is above the new item's floor. It has the very bytes of a line that came just too early for the new item and is sent again, which must apply.

## The attempt

[known-deleted-write-lands-on-new-item](known-deleted-write-lands-on-new-item.md) is fixed where the request itself has the creation, since that tells the two apart.
Lines with a `writer` and `seq`, and groups that can hide, were never affected. For the rest, nothing that a shard sees tells them apart.

| Weighed, not built | Why not |
|---|---|
| Raise the floor for each `deleted` answer | The new item could then never get that version. The PostgreSQL connector sends such rows again after a creation |
| The gateway stamps each line with the last sequence that it has seen | It misses a copy that was delayed on its way to the gateway, and a gateway that is behind would have a good line refused |

## Why no fix was possible within the API of 0.4.0

Take a tombstone whose group `quality` has the floor 1, and the line L, a put of `quality` at version 2 with no `writer`. Two histories:

| | The line is the old item's | The line is the new item's |
|---|---|---|
| 1 | L is sent and delayed. Its resend is answered `deleted` | L overtakes the creation, and is answered `deleted` |
| 2 | Another request creates the id | Another request creates the id |
| 3 | The delayed L arrives, and must not apply | L is sent again, and must apply |

The delay may be before any node has seen a byte, as in a proxy. Every node then gets the same bytes at the same times in both, so any rule, stamp or deadline treats them alike.
To keep the first out is to refuse the second, a put above the floor of a live item, which 0.3.0's docs say applies. Its sender has no higher version to give, so the new item would lack the value for good.
That trades a rare wrong value for a loss in plain use: two writers that race at a creation.

Only the sender knows which it is, and has a way to say so: with a `writer` and `seq`, the copy has the seq that was answered, and a new sending has another.
A line that was delayed past the creation with no resend was never answered `deleted`, so no memory of answers would stop that one either.

## The fix

Release 0.5.0 gives the sender of the second history a way to say so: [a life](../lives.md). The tombstone now remembers the highest version that it has answered `deleted`.
On the new item, a line at or below it that names no life is `invalid`, with the remedy. So the first history is right, and the second is a refusal that its sender sees.

## The test

`LivesTest.versionThatWasAnsweredDeletedNeedsALifeOnTheNextItem`, `CopiedRequestTest`
