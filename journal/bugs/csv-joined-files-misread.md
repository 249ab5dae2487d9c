# csv-joined-files-misread

Status: fixed
Rank: 2

In joined CSV files, a repeated header that differed at all became an item, and the rows after it were misread.

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

A second byte-order mark gave an item called `id`; a second order of columns swapped the cells.

## Cause

A row was skipped only if it equalled the header exactly.

## Fix

Rows are compared with the header as headers are, without case and punctuation. One that has the id's name and mostly
the header's names, but differs, stops the import. A Markdown table's rule is skipped.

## Test

`TypedRowsTest.joinedFilesMayRepeatTheirHeaderButNotChangeIt`.

## Cost

Nothing.

## What remains, and what was tried

For a header that shares only the id's name, see [the later fix](joined-csv-other-header-lifts-takedown.md).
