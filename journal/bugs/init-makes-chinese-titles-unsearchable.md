# init-makes-chinese-titles-unsearchable

Status: fixed
Rank: 3

`init` drafted Chinese and Japanese titles as keywords, so no search found them.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code.

## The cause

Prose needed a space.

## The fix

Values in a script without spaces are prose unless they recur, by the one test that tables use too. Telephone numbers and codes of 20 digits are keywords.

## The test

`TypedRowsTest.proposesTextForTitlesWithoutSpacesAndKeywordsForLongCodes`.

## The cost

None.
