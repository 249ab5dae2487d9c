# csv-utf16-without-mark-imported-as-garbage

Status: fixed
Rank: 2

A UTF-16 CSV without a byte-order mark was imported under garbled ids, with exit 0.

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

The ids had a NUL between all letters, so the file's takedown missed its item.

## Cause

NUL is valid UTF-8, and headers match without punctuation.

## Fix

A NUL in or above the header refuses the file, and names `--encoding`.

## Test

`TypedRowsTest.utf16WithoutAMarkIsRefusedUntilItIsNamed`.

## Cost

Nothing.
