# partition-column-left-empty

Status: fixed
Rank: 1

A folder such as `state=taken_down/part-0.parquet` imported with exit 0 and no `state`, so the item was served.

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

The import printed a note, and left the field empty.

## Cause

Only a Delta table's partition columns were checked.

## Fix

A wanted column that a file lacks, and that a folder above it names, refuses the file. The message does not suggest
`--column state=`, which would lift the takedowns.

## Test

`TypedRowsTest.columnThatOnlyAFolderNamesIsRefused`.

## Cost

Such an export must be written with the column in its files.
