# import-without-column-lifts-takedown

Status: fixed
Rank: 1

An import whose file lacked a column cleared that field, lifted takedowns, and exited 0.

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

A file with only `id,title` revealed a taken-down item, after a note.

## Cause

A missing column was refused only if a spare one looked like a misspelling.

## Fix

`AbsentColumns` refuses every missing column, unless `--column field=` says that it is meant. JSON Lines may leave keys
out, so the file is first searched to its end for the key; `--column field=field` says that a whole file may lack it.

## Test

`TypedRowsTest.missingColumnErasesItsFieldOnlyOnTheUsersWord`.

## Cost

A command that relied on the note needs the flag. JSON Lines whose first 1,000 rows lack a key are read twice, as far as
that key.
