# child-row-before-creation

Status: fixed
Rank: 1

Under a reused id, another table's row was dropped if it was written before the owner's, even in the same transaction.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

20 of 20 reused ids were served without their second group.

## The cause

A tombstone keeps no value of a group that cannot hide, and nothing went back for the row after the creation.

## The fix

`ReusedIds` reads the staged row before each creation. If it is a tombstone, or has only the floor that a tombstone leaves, the source's other groups
are announced in the creation's own request, and are read from their tables. Since it goes by what staging holds, a replay after a crash does the
same.

## The test

`PostgresItemsTest.rowOfAnotherTableMayComeBeforeTheCreation`, and `PostgresRandomTest`.

## The cost

One read of staging for each batch of creations, in a source that has such groups. Under a reused id they are pending for a moment, and one without a
row is then empty, not absent.

## What was weighed

Remembering the refused rows in the connector fails for a row that was written days earlier, or before a crash.

## What remains

A row that another source writes while the id is deleted is refused, as [the rules of writes](../../docs/reference/writes.md) say. The audit brings it in.
