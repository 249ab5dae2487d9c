# snapshot-chunk-kills-nodes

Status: fixed
Rank: 1

The snapshot of a table whose later rows are larger ran node after node out of heap.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

Two of three nodes were dead within 10 s.

## The cause

A chunk was sized by the rows before it, and the driver holds a whole result. The reading of owed rows, the audit and SQL lookups also counted only
rows.

## The fix

`TableReader` has the server cut each result at 2 MiB, by a running sum, and leave out any value of over 8 MiB. A SQL lookup's query is the user's
own, so the driver refuses its reply past 16 MiB, and the ids are asked for in halves.

## The test

`PostgresHardRowsTest.snapshotReadsLargeRowsAFewAtATimeAfterSmallOnes` and `SqlLookupTest.hugeReplyFailsOnlyItsOwnItem`.

## The cost

The server prints a value that is not plain text twice, once to measure it. That was not timed.

## What was weighed

A cursor with a small fetch size needs a transaction, and a round trip for every few rows of any table.
