# jsonl-null-takes-other-keys-value

Status: fixed
Rank: 2

In JSON Lines, a `null` field was imported with the value of another key that differs only in punctuation.

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

`{"score":null,"_score":11.8}` stored a score of 11.8.

## Cause

A null was treated as an absent key, so the other spelling was tried.

## Fix

The column's own key wins even as null. A key that has stood beside it in one row, and differs in more than case, is
another column.

## Test

`TypedRowsTest.keyThatStandsBesideAFieldIsNeverItsValue`.

## Cost

Nothing.
