# late-copy-lands-on-new-item

Status: open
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

## The test

`testbed/open-bugs/late-copy-lands-on-new-item`
