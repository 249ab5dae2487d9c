# truncations-keep-cluster-closed

Status: fixed
Rank: 1

After a lost slot, a small table that was truncated now and then kept all searches closed.

## Who found it, and how it showed

A tester, a model that wrote none of the code, on release 0.5.0. With twelve tables, 1.5 million videos and a truncation every 10 s, searches answered 503 for as long as the job ran.

## The cause

One phase stood for the sweeps of all tables. Any truncation began them all again, and gaps ended only after that phase. It also cancelled a yes to lift takedowns, and stopped the audit of every table.

## The fix

Each table has [its own sweep, gap and question](../progress-of-tables.md). Tables whose gaps close searches go first.

## The test

`PostgresProgressTest.gapEndsThoughAnotherTablesSweepDoesNot` and `operatorsYesOutlastsAnotherTablesTruncations`.

## The cost

A sweep stores its place once a second. A truncated table's sweep still passes all of staging, and replies name the source meanwhile, since the truncated rows may still be served.
