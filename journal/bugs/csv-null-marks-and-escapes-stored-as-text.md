# csv-null-marks-and-escapes-stored-as-text

Status: fixed
Rank: 2

In CSV, `\N` and `NULL` became keywords, and the escapes of PostgreSQL's text format stayed in the text.

## Found by

An independent tester, a model that wrote none of the code. The manual described it.

## How it showed

A title held `\n` in place of its line break, and items had the tag `\N`, with exit code 0. Spark's `\"` was refused with the advice `--quotes none`, which misreads the file. `NaT` was a bad row.

## Cause

Marks for "no value" counted only outside text and keywords, and nothing read backslashes.

## Fix

`NullMarks`, `Backslashes` and `EscapedText`, with the flags `--null` and `--escapes`. [The journal entry](../exported-cells.md) has the options.

## Test

`ExportedCellsTest`, which includes a seeded round trip through four ways of escaping.

## Cost

A file that has the word `NULL` in a cell of its own, or a tab-separated one with `C:\new`, may need a flag.
