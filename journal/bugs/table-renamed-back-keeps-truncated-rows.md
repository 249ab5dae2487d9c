# table-renamed-back-keeps-truncated-rows

Status: open
Rank: 2

If a table keeps its Debezium topic, is renamed and gets its name back, a truncation may leave the rows that were inserted meanwhile served until an operator acts on a dead letter.

## Who found it, and how it showed

A model, by reading. A test and its case then showed it, with events that they write.

## The cause

No event says that a table was renamed, and a truncation [spares other tables](truncation-withdraws-other-tables-rows.md).

## The attempt

The source pauses if any row was inserted under one name and last updated under the other, since a row that moves between two tables is inserted again.

Without such a row, the topic has just the records of two tables that share it, where the other's rows must stay. The truncation then leaves the letter of
[examined-table-renamed-keeps-truncated-rows](examined-table-renamed-keeps-truncated-rows.md), which does not pause the source. The rows stay served meanwhile, and the events allow no rule that is right for both.

## The test

Its case in `testbed/open-bugs`. The pause and the letter are tested by `KafkaTruncationTest.tableThatGotItsNameBackIsAskedAboutIfARowWasSentUnderBoth` and `rowsOfAFormerNameAreALetterAndGoWithATruncationUnderThatName`.

## The cost

That of the other bug.
