# truncation-withdraws-all-tables

Status: fixed
Rank: 2

Without `tables`, one table's truncation withdrew the rows of all tables in its topic.

## Who found it, and how it showed

It was known from the manual and the journal of 0.5.0. A model that listed the promises counted it as a bug.

## The cause

Another name was taken for the same table before a rename.

## The fix

Rows under another name are withheld, and the operator is asked. A yes withdraws them, and a no serves them again. A row under another name that reaches its partition only after the sweep is served. See [Debezium's rows](../debezium-rows.md).

## The test

`KafkaTruncationTest.truncationWithholdsTheRowsOfOtherNamesUntilItIsTold`

## The cost

One answer after a rename.
