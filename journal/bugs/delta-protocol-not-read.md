# delta-protocol-not-read

Status: fixed
Rank: 3

`import` ignored a Delta table's reader features, and read a catalog-managed table at an old version.

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

A row from a removed file was served. The tester wrote the log without a real writer.

## Cause

The log's `protocol` action was not read.

## Fix

A reader version above 3, or a reader feature that is not on a short list, refuses the table.

## Test

`TypedRowsTest.tableWhoseFilesAreNotItsRowsIsRefused`.

## Cost

Nothing.
