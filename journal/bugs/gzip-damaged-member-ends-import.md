# gzip-damaged-member-ends-import

Status: fixed
Rank: 2

One damaged bit between the members of a gzip file ended the import there, with exit 0.

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

300 of 1,000 rows were applied, and called the whole.

## Cause

The JDK's reader takes anything after a member that is no valid header for the end.

## Fix

Commons Compress reads the file, and refuses whatever follows a member and is not one.

## Test

`TypedRowsTest.damagedGzipMemberIsNotTheEndOfTheFile`.

## Cost

One more library. It also [refused padding](gzip-padding-refused.md) at first.
