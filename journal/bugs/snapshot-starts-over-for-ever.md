# snapshot-starts-over-for-ever

Status: fixed
Rank: 1

A small table that was truncated now and then started a large table's copy over, without end.

## Who found it, and how it showed

A tester, a model that wrote none of the code, on release 0.5.0. Under a publication `FOR ALL TABLES`, the copy of 4 million videos began again 21 to 29 times in two minutes.

## The cause

There a truncation starts an epoch, and a new epoch kept only the tables that were complete.

## The fix

An unchanged table [keeps its floor, and its places in the copy and in the sweep](../progress-of-tables.md).

That alone failed the tester's case, with 2.75 million videos in 120 s. Each epoch lost up to 200,000 rows, in ranges that were under way or not yet recorded.
So the checkpoint is now stored whenever it moves, and a session's ranges begin at three pages and grow by one a second.
All 4 million were then served in 43 s. That run had its three cores to itself, and the failed one shared them with another case.

## The test

`PostgresProgressTest.copyGoesOnWhenAnotherTableStartsAnEpoch`. `EpochTest` covers the sweeps.

## The cost

The first 25 s of a copy take more ranges, which was not timed. A table that itself starts an epoch more often than it can be copied still starts over.
