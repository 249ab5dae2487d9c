# writer-close-outlasts-retry-for

Status: fixed
Rank: 2

While the cluster was away, `flush` and `close` of a full writer blocked for some 16 times `retryFor`.

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

`close` took 90 s with a `retryFor` of 5 s.

## Cause

Each queued batch began its patience anew.

## Fix

A lane has one patience, renewed by progress and counted from when a batch's last change was queued. After two batches
in a row with no progress, changes whose time is up fail as `THROTTLED` without being sent. One such batch is not
enough, since a single oversized item would then fail all that queued behind it.

## Test

`ChangeWriterTest.queuedBatchesShareThePatienceOfTheFirst`.

## Cost

`close` may still take up to two attempts longer than `retryFor`.
