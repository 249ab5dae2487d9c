# pardon-overtakes-takedowns

Status: fixed
Rank: 2

A large transaction that took a banned creator's videos down, and then lifted his ban, served hundreds of them for a moment.

## Who found it

A second independent tester, a model, who tried the fix of [uncommitted-state-flashes](uncommitted-state-flashes.md) on real processes. No release had this
bug.

## How it showed

Up to 853 of 20,000, for 0.2 s.

## The cause

All parents' rows went before any item's.

## The fix

A parent's row that does not hide, of a group that can, goes after the items, unless it came before the transaction's first change of an existing item.

## The test

`PostgresItemsTest.parentsBanPrecedesItsItemsAndItsPardonFollowsThem`.

## The cost

In a transaction of over 100 rows, such a row waits until the items are durable.

## Smaller transactions

In a smaller one, or in the next transaction, the row was only sent after the items, and another shard could apply it first.
To wait for staging there would cost a round trip in each transaction that also updates a creator's counter.
So the `Sink` now puts such a row behind the takedowns and deletes that are in flight, if there are any, and reads on.
`PostgresItemsTest.pardonWaitsForAnEarlierDeleteAndHoldsUpNoBan` shows it. The cost was not timed.

A plain edit was not awaited there. That is [pardon-passes-earlier-edit](pardon-passes-earlier-edit.md).
