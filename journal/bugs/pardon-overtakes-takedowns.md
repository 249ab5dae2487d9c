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

A plain edit is still not awaited there, so an item can show its former title for a moment after the pardon.
`PostgresItemsTest.pardonPassesAnEarlierEditOfAnItem` shows that order of writes, in commit bccb7b63 on the branch `kept/pardon-passes-edit`.

That breaks no promise. Writes to two ids have no order, and the item's version does not go back. It was left so, because the connector cannot tell a pardon
from any other row of a parent that does not hide. Each such row would wait for all edits in flight, which overload throttles,
and a later ban of that parent would wait behind its row. This cost was found by reading, and was not measured.
