# new-leader-forgets-late-copies

Status: fixed
Rank: 3

If a parent's shard changed its leader just after a slow fan-out, a reply could lack the parent's change for over 5 s without `lagging`.

## Who found it

A model noted it while reading, and another made a case of it on three simulated nodes.

## How it showed

A rename was not served after 7.4 s, and the watermarks claimed a lag of 5.4 s. The difference is the time of the fan-out.

## The cause

Only the leader's memory held which copies had spread late and were not yet in their shards' cuts.

## The fix

A new leader takes all copies that were ever sent for late ones. It asks each shard for its head, and proves nothing until that shard's cut is there.

## The test

`BansTest.lateCopiesStillCountUnderANewLeaderOfTheirParentsShard`

## The cost

With linked groups, a new leader asks each shard two questions, and its first proof comes about 0.3 s later. While another shard is down, replies name this one as lagging too.

## What was set aside

Keeping a change in the durable list until its copies are served. Splits and tokens wait for that list, and would then wait for search.
