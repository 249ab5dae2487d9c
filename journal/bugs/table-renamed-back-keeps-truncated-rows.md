# table-renamed-back-keeps-truncated-rows

Status: fixed
Rank: 2

If a table kept its Debezium topic, was renamed and got its name back, a truncation could leave the rows that were inserted meanwhile served, with no dead letter.

## Who found it, and how it showed

A model, by reading. A test and its case then showed it, with events that they write.

## The cause

No event says that a table was renamed, and a truncation [spares other tables](truncation-withdraws-other-tables-rows.md).

## The fix

The source pauses if any row was inserted under one name and last updated under the other, since a row that moves between two tables is inserted again.

Without such a row, the topic has just the records of two tables that share it, where the other's rows must stay. The truncation then leaves the letter of
[examined-table-renamed-keeps-truncated-rows](examined-table-renamed-keeps-truncated-rows.md), which does not pause the source. The bug's case had looked for the pause, so it was rerun looking for a letter.

## The test

`KafkaTruncationTest.tableThatGotItsNameBackIsAskedAboutIfARowWasSentUnderBoth` and `rowsOfAFormerNameAreALetterAndGoWithATruncationUnderThatName`.

## The cost

That of the other bug.
