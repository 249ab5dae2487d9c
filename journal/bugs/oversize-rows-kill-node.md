# oversize-rows-kill-node

Status: fixed
Rank: 1

Many rows over the size limit ran the connector's node out of heap, where they should have been dead letters.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

400 rows of 1.5 MB ended a node with 512 MB in about 20 s.

## The cause

A batch counted only the bytes that it staged, but kept each rejected or announced row whole.

## The fix

Such a row is cut to the first 1,000 characters of each value at once. A letter of this source is never replayed from its own values.

## The test

`PostgresHardRowsTest.rowOverTheLimitIsNotKeptWhole`.

## The cost

A dead letter shows only the start of a long value.
