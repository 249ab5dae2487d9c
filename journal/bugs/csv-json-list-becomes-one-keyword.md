# csv-json-list-becomes-one-keyword

Status: fixed
Rank: 1

In CSV, a JSON list was taken for one keyword unless it began with `["`, so a blocked item was served.

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

`[12, 40]` and an indented list were each stored as one keyword, with exit 0.

## Cause

`Cells` chose by the first two characters.

## Fix

Any cell in brackets that parses as JSON is a list, also with Python's single quotes. `{a,b}` and `[a, b]` stop the
import and name a flag.

## Test

`TypedRowsTest.keywordCellIsAListWhateverItsSpacing` and `listThatIsNotJsonIsNotTakenForOneKeywordUnasked`.

## Cost

`[12, 40]` is no longer one keyword. For cells with one entry, see [brackets](bracketed-keyword-changes-unannounced.md) and
[arrays of one](csv-array-of-one-stored-literally.md).
