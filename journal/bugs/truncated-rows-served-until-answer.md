# truncated-rows-served-until-answer

Status: fixed
Rank: 2

Values that a truncation may have removed were served until an operator answered its question.

## Who found it, and how it showed

A tester, a model that wrote none of the code, read it in the manual.

## The cause

Only the rows of another table's name were withheld, and not those that an import or a request had written.

## The fix

`RowsInQuestion` withholds every value that the question is about. With a database login, the end of the comparison releases those that it has left.

## The test

`KafkaTruncationTest.valueOfAnotherWriterIsWithheldUntilTheAnswerThatKeepsIt`, and `ComparisonTest.requestsValueIsWithheldAfterATruncationOnlyUntilTheComparison`.

## The cost

Imported items are out of searches from a truncation until the answer.
