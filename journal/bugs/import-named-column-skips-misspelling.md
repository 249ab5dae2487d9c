# import-named-column-skips-misspelling

Status: fixed
Rank: 2

With `--column state=state`, a file whose column was called `states` erased the field and lifted takedowns, with exit 0.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. An item that the file itself took down was served. 0.3.0 refuses the file.

## The cause

`AbsentColumns` left a column that the flag excuses out of all its checks, also those for a near name and for a file with none of the group's fields.

## The fix

Both checks cover every absent column. The flag excuses only the plain absence.

## The test

`TypedRowsTest.columnSaidToBeRareIsStillCheckedForItsSpelling`

## The cost

As in 0.3.0, a table's older files are refused if they have a near name or none of the fields. They must be imported apart.
