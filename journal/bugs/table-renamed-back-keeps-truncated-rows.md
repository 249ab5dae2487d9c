# table-renamed-back-keeps-truncated-rows

Status: fixed
Rank: 2

If a table keeps its Debezium topic, is renamed and gets its name back, a truncation may leave the rows that were inserted meanwhile served until an operator acts on a dead letter.

## Who found it, and how it showed

A model, by reading. A test and its case then showed it, with events that they write.

## The cause

No event says that a table was renamed, and a truncation [spares other tables](truncation-withdraws-other-tables-rows.md).

## The attempt in 0.4.0

The source pauses if any row was inserted under one name and last updated under the other, since a row that moves between two tables is inserted again.

Without such a row, the topic has just the records of two tables that share it, where the other's rows must stay. The truncation then leaves the letter of
[examined-table-renamed-keeps-truncated-rows](examined-table-renamed-keeps-truncated-rows.md), which does not pause the source. The rows stay served meanwhile, and the events allow no rule that is right for both.

## The fix

The events cannot say whether two names are two tables, so the configuration does: a topic has one table unless its source lists several. See [one sweep](../one-sweep.md).

## The test

`KafkaTruncationTest.truncationEndsTheTopicsEarlierRowsUnderAnyName`

## The cost

A source whose tables share a topic must list them, or one table's truncation withdraws the rows of all.
