# bracketed-keyword-changes-unannounced

Status: fixed
Rank: 2

CSV keywords such as `[2024]`, which 0.3.0 stored as written, became lists or bad rows even with `--list-separator ''`, and no upgrade step said so.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. `[2024]` was stored as `["2024"]`, and `[1.5]` was a bad row.

## The cause

`Cells.writtenList` tried JSON first, whatever the flag said.

## The fix

With `--list-separator ''`, only what 0.3.0 took for a list is one. Without the flag, `[2024]` is still a list of one, as `[12, 40]` is one of two; that is an upgrade step.

## The test

`TypedRowsTest.bracketsAreTextIfEachCellIsSaidToBeOneKeyword`

## The cost

With that flag, `['a', 'b']` is one keyword.
