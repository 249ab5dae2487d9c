# csv-header-quote-swallows-rows

Status: fixed
Rank: 2

An unclosed quote in a CSV header swallowed the rows up to a later quote, and the import exited with 0.

## Who found it, and how it showed

A tester, a model, noted it as a lead. On real processes, `id,state,"size` above `a,blocked,3`, `b,blocked,5"` and `c,ok,7` imported only `c`.

## The cause

The fix of [csv-header-with-line-break-refused](csv-header-with-line-break-refused.md) took any lines that close the quote as part of a column's name.

## The fix

The file is refused if the header's first line and one of its further lines each have delimiters enough for all its columns. `--quotes csv` says that the name is meant.

Refusing every wrapped name that holds the delimiter was weighed and dropped: a spreadsheet's `Size` above `(w, h, d)` is sound. So a delimiter before a space does not count, unless the first line has one too.
The same quotes in a row are sound CSV for a cell of several lines, and are still read so.

## The test

`TypedRowsTest.unclosedQuoteInTheHeaderDoesNotSwallowRows`, and `wrappedNameMayHoldTheDelimiter` for the other side.

## The cost

A header of three columns that ends in `Size` above `(w,h,d)` needs `--quotes csv`.
