# edits-spend-advance

Status: fixed
Rank: 3

While a shard's search replicas were all away, edits that added nothing spent up to half of the room for new values, so new items were throttled early.

## Who found it

A tester, a model, on real processes.

## How it showed

With the only search node down, 10,000 edits were sent and then new items. 8,860 were taken, which are charged 1% of the heap, in both of two runs. With no edits, 17,660 were taken, the 2% that the docs promise.

## The cause

`Allowances.payFor` charged a batch a rough bound, up to half of a grant. A grant is renewed each second, but [the advance](writes-outgrow-absent-search-node.md) never is.

## The fix

While an advance pays, each change is charged only what it adds.

## The test

`UnknownRoomTest.editsThatAddNothingLeaveTheRoomForNewValues`

## The cost

While no search replica of a shard can tell its room, its leader reads each change's row before the change is queued.
