# split-turns-bulk-lookups-live

Status: fixed
Rank: 3

A split made a bulk job's debts live.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. Live announcements then waited 18 to 21 s.

## The cause

Only the shard's lists say that an announcement was bulk, and a split moved only the rows.

## The fix

The parent names the bulk debts among the rows that it hands over (`MovingDebts`).

## The test

`BulkDebtsTest.splitLeavesEachDebtInItsLane`, which fails without the fix.

## The cost

Four bytes for each moved debt, in a field that 0.5.0 ignores.
