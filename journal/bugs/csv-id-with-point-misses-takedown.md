# csv-id-with-point-misses-takedown

Status: fixed
Rank: 2

A CSV file whose ids were written as `101.0` was imported under those ids, so its takedowns hid nothing.

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

"3 rows: 3 applied", exit code 0, and the item `101` stayed served. `="00123"`, `'00124`, `1,234` and `1.23E+11` were taken as written too.

## Cause

A cell in the column of ids was never looked at. The same held for a link, where an empty cell makes a data frame write `7.0` far more often, and for numbered states under `hide_when`.

## Fix

`WrittenIds` stops the import at such a cell, and `--ids plain` or `--ids text` says what it is. [The journal entry](../exported-cells.md) has the options.

## Test

`ExportedCellsTest`.

## Cost

A file whose ids really look so needs `--ids text`, unless others such as `1.1` stand beside them.
