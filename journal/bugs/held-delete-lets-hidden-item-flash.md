# held-delete-lets-hidden-item-flash

Status: fixed
Rank: 2

A transaction that deleted a taken-down item and then changed its verdict, or deleted a required row and then inserted its item, served the item for a moment.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

About half of 200 such items were returned by a search.

## The cause

Deletes waited for the commit, so the same item's later changes passed them.

## The fix

Since [uncommitted-state-flashes](uncommitted-state-flashes.md) an item's changes leave together: its delete first, its creation last, and the others in
the log's order.

## The test

`PostgresItemsTest.deleteIsNotOvertakenByItsItemsOtherRows`.

## The cost

See there.
