# older-file-with-near-column-refused

Status: fixed
Rank: 3

`--column state=state` was refused for an older file that had a column `date`, and the advice erased `state` in every file.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

Exit 2, "'date' is close". With the advised flag, an item that was taken down was served.

## The cause

Any spare column within two edits counted as a misspelling, whatever the user said.

## The fix

With that flag, a near name counts only if it has the same first letter, or one name ends in the other. The message says what `--column state=` erases.

## The test

`TypedRowsTest.anotherWordIsNoMisspellingOfAColumnSaidToBeRare`

## The cost

With the flag, a wrong first letter passes for another word. An older file with `status` and no `state` is still refused, and must be imported alone.
