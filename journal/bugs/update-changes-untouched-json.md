# update-changes-untouched-json

Status: fixed
Rank: 2

The Java client's `update` rounded long numbers in a `json` field that its function never touched.

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

`1.000000000000000001` was stored as `1.0`.

## Cause

Replies were read with fractions as doubles, and `update` writes the whole group back.

## Fix

All replies are read with fractions as `BigDecimal`.

## Test

`ChangeWriterTest.updateWritesBackEveryDigitOfWhatItDidNotTouch`.

## Cost

A program that asks a node `isDouble()`, or compares it with a `DoubleNode`, must change. `asDouble()` works as before.
