# generated-insert-slow

Status: fixed
Rank: 3

An INSERT into a table with a generated column took up to 10 s to be searchable, on an idle cluster.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

Five INSERTs took 9.2 s each, and UPDATEs 0.1 s.

## The cause

An announced creation did not wake the reader of owed rows, which looks by itself every 10 s.

## The fix

It does now, and the row is mostly [read before it is staged](bulk-update-empties-index.md). Such INSERTs take about 0.1 s.

## The test

`PostgresHardRowsTest.insertWithAGeneratedColumnIsStagedWhole`.

## The cost

None.
