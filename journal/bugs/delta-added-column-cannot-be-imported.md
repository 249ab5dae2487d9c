# delta-added-column-cannot-be-imported

Status: fixed
Rank: 2

A Delta table or folder that had gained a column was refused, and the flag that the refusal advised erased that column in all files, which lifted takedowns.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. With `--column state=`, an item that the newer file took down was served.

## The cause

Each file is judged alone, and only JSON Lines could be said to lack a column in some files.

## The fix

`--column state=state` means "empty where a file lacks it" in every format. The refusal advises it first, and says that the other flag erases the field in every file.

What remains: the Delta log's schema is not read, so such a table needs the flag. A column that is both renamed and absent from some files is still refused.

## The test

`TypedRowsTest.columnThatOnlySomeFilesHaveIsKeptWhereItIs`

## The cost

One flag that 0.3.0 did not need.
