# empty-gzip-part-stops-import

Status: fixed
Rank: 3

One empty gzipped part stopped the import of a folder.

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

Exit 2 with "the file is empty", after the earlier parts were sent.

## Cause

Emptiness was judged by the packed size.

## Fix

A part without text is left out.

## Test

`ImportTest.partWithoutRowsIsLeftOutThoughItIsPacked`.

## Cost

Nothing.
