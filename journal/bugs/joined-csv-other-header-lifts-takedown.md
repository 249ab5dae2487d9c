# joined-csv-other-header-lifts-takedown

Status: fixed
Rank: 2

In joined CSV files, a later header that shared only `id` with the first was stored as a row, and its rows were read under the first header's columns.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. `id,state,reviewer` and then `id,reason,verdict` gave exit 0, and a taken-down item was served.

## The cause

A row counted as a header only if it shared two names, and half of them, with the first.

## The fix

A row whose id is, letter for letter, the id column's name stops the file.

For a header that also moves the id or spells it otherwise, see [the later fix](joined-csv-header-in-other-case.md).

## The test

`TypedRowsTest.laterHeaderThatSharesOnlyTheIdStopsTheFile`

## The cost

A CSV file with an item called `id` needs another name for its column of ids.
