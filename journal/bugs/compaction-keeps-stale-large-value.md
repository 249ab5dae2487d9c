# compaction-keeps-stale-large-value

Status: open
Rank: 2

If Debezium writes with Kafka transactions and compaction takes just one unread update, the placeholder in the row's next update keeps an outdated large value.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

An amendment took any stored value as its base, though compaction may have taken an update between the two. In 0.3.0 that held for any producer.

## The attempt

The reader notes where compaction has left a hole. A placeholder after it whose base is from before it is a dead letter, unless its version is the
stored one plus 1. That mends the case and its script.

What is left: a consumer cannot tell a transaction's marker from one compacted record. Doubting every marker would leave sound rows pending until
their large columns were written again. So where a producer uses transactions, a hole of one offset is let pass. A second compaction during one slow
reading is not told from the first either. `REPLICA IDENTITY FULL` avoids placeholders.

## The test

`CompactedTopicTest.placeholderKeepsNoValueThatACompactedUpdateMayHaveReplaced`, for the part that is fixed. The case's script waits for a consumer
group that has members, and the connector no longer joins one. So it was run as a copy that waits for the same offsets in the configured group.

## The cost

After a backlog was compacted unread, rows with a placeholder may be pending although none of their own events was taken.
