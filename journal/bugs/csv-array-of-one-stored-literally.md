# csv-array-of-one-stored-literally

Status: fixed
Rank: 2

In CSV, PostgreSQL's array `{taken_down}` and Spark's `[taken_down]` were stored as those very keywords with exit 0, so `hide_when` missed them.

## Who found it, and how it showed

A model noted it as a lead. On real processes, the item of such a row was served.

## The cause

`Cells` knew a list that is not JSON only by its comma.

## The fix

`WrittenLists` stops the import at any cell in braces, and at one in square brackets unless the column has bare keywords too. `\N` and `NULL` do not count as such.
Reading the array was weighed and dropped: a keyword such as a GUID in braces would then change in silence.

## The test

`TypedRowsTest.listOfOneEntryIsNotGuessed` and `bareCellsDoNotExcusePostgresArray`

## The cost

Keywords in braces, and a column with only cells such as `[draft]`, need `--list-separator ''`.
