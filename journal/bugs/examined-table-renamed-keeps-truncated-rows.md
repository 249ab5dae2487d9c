# examined-table-renamed-keeps-truncated-rows

Status: fixed
Rank: 2

If a table shares a Kafka topic with one that is truncated, then gets that one's name and is truncated too, the rows that it got before the first truncation stay served until an operator acts on a dead letter.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. The script writes the events. The rows stayed served, with no letter and a healthy status.

## The cause

It came with the fix of [shared-topic-pauses-at-each-truncation](shared-topic-pauses-at-each-truncation.md). `FormerNames.suspects` leaves out a table that has been idle since an earlier truncation examined it.
A renamed table is idle under its old name, so the operator's answer was true only when it was given.

## The attempt in 0.4.0

No event tells of a rename, so no rule proves that two names are two tables. Each truncation now leaves one letter for all the tables that have earlier rows and are no suspects (`SparedTables`).
The cluster is unhealthy until it is discarded. The rows stay served until the operator sends the truncation again under the former name, so the bug is no longer silent, but it is not fixed.

Making them all suspects was weighed. Each truncation would pause the source again, and a `resume` that was meant for another question would withdraw the rows of every other table.

## The fix

The events cannot say whether two names are two tables, so the configuration does: a topic has one table unless its source lists several. See [one sweep](../one-sweep.md).

## The test

`KafkaTruncationTest.truncationEndsTheTopicsEarlierRowsUnderAnyName`

## The cost

A source whose tables share a topic must list them, or one table's truncation withdraws the rows of all.
