# passing-name-deletes-live-items

Status: fixed
Rank: 2

If a table was renamed and renamed back, the statements under its passing name were dropped, so a reload in between deleted every item.

## Who found it

A second independent tester, a model, who tried the fix of the twin tables on real processes. No release had this bug.

## How it showed

20 of 20 items were deleted, with their scores, and their new rows were dead letters.

## The cause

The fix of [two-swaps-delete-live-items](two-swaps-delete-live-items.md) took any other name for that of an idle twin.

## The fix

If the table is the mapped one before and after, its passing name counts, unless another relation has that name now.

## The test

`PostgresUpkeepTest.statementsUnderAPassingNameCount`.

## The cost

One query for each such name.

## What remains

The log cannot tell the two apart. See [rotated-table-deletes-live-items](rotated-table-deletes-live-items.md).
