# joined-csv-header-in-other-case

Status: fixed
Rank: 2

In joined CSV files, a later header that shared only the id's name, and spelt it `ID` or moved it, was stored as a row, and its rows lifted takedowns.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. `id,state,reason` and then `ID,Source,Verdict` gave exit 0, and a taken-down item was served. 0.3.0 has it too.

## The cause

The id's name was looked for letter for letter, and only in the id column, because `ID` is also a country and `id` a language.

## The fix

`LaterHeaders` compares the row with the ids before it. The name in the id column is a header in any spelling, unless it is in capitals among ids in capitals. In another column it is a header if the row's id is a word, and all before it were numbered.

What remains: `ID,Source` after ids in capitals is the same text as `ID,Indonesia`, and `verdict,id` after ids that are words the same as `bob,id`. Both are rows.

## The test

`TypedRowsTest.headerThatSharesOnlyTheIdIsKnownByTheIdsBeforeIt`, and `countryOrLanguageIsNoHeader` for the other side.

## The cost

An item called `Id`, or the first item without a number if its language is `id`, needs another name for the column of ids.
