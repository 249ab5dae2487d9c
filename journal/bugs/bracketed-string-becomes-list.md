# bracketed-string-becomes-list

Status: fixed
Rank: 2

Under `--list-separator ,`, the string `[1923]` among bare keywords of JSON Lines or Parquet became the list of `1923`.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. The import exited with 0, and `[1.5]` and `['90s' hits]` were bad rows. No release has it.

## The cause

The fix of [string-lists-cut-at-commas](string-lists-cut-at-commas.md) read such strings like CSV cells, but did not count the column's bare strings, which in CSV show that it holds no lists.

## The fix

Bare strings count as they do in CSV. A string in brackets that is neither JSON nor a list of quoted words, and has no comma, stays a keyword.

## The test

`TypedRowsTest.bracketedStringAmongBareOnesStaysAKeywordUnderASeparator`

## The cost

None.
