# string-lists-cut-at-commas

Status: fixed
Rank: 2

Under `--list-separator 'FIELD=,'`, a string of JSON Lines or Parquet such as `[451,7]` was cut at its commas with its brackets on, and `[]` became a keyword.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes, with the flag that the import's own refusal names. It exited with 0, and takedowns were lifted. Without the flag, `['blocked' 'spam']` and `['blocked', None]` were each one keyword.

## The cause

`WrittenLists.readString` took only JSON that begins with a quoted word for a list, and left the rest to the separator.

## The fix

Where commas separate, a string that is a JSON list, or is enclosed and has a comma, is read like a CSV cell. Otherwise any list of quoted words and gaps stops the import.

Reading every enclosed string like a cell was weighed and dropped: a separator for all fields would then stop at `[draft]` or a GUID in braces.

## The test

`TypedRowsTest.stringThatIsSaidToBeAListIsReadAsInCsv`, `enclosedStringIsNotCutAtItsCommas` and `stringOfQuotedWordsIsNeverOneKeywordUnasked`, and `enclosedWordInAStringStaysAKeywordUnderASeparator` for the other side.

## The cost

Under `--list-separator ,` the string `[2024]` is now a list, as in CSV, unless its column has bare keywords. `--list-separator 'FIELD='` keeps it as written.
