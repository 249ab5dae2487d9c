# bracketed-keyword-changes-unannounced

Status: fixed
Rank: 2

CSV keywords such as `[2024]`, which 0.3.0 stored as written, became lists or bad rows even with `--list-separator ''`, and no upgrade step said so.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. `[2024]` was stored as `["2024"]`, and `[1.5]` was a bad row.

## The cause

`Cells.writtenList` tried JSON first, whatever the flag said.

## The fix

`WrittenLists` asks the column. Among bare keywords, `[2024]`, `[1.5]` and `['90s]` are stored as written, as in 0.3.0. Among lists of numbers, `[2024]` is a list. If the first rows settle neither, the import stops and names the flag.
With `--list-separator ''`, only what 0.3.0 took for a list is one.

The first fix had only that flag and an upgrade step, so the value still changed in silence by default.

## The test

`TypedRowsTest.bracketsAmongBareKeywordsAreText`, `listOfOneEntryIsNotGuessed` and `bracketsAreTextIfEachCellIsSaidToBeOneKeyword`

## The cost

A column that has only cells such as `[2024]` needs a flag. With `--list-separator ''`, `['a', 'b']` is one keyword.
