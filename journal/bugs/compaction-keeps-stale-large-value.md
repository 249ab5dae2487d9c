# compaction-keeps-stale-large-value

Status: fixed
Rank: 2

If Debezium writes with Kafka transactions and compaction takes just one unread update, the placeholder in the row's next update keeps an outdated large value.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

An amendment took any stored value as its base, though compaction may have taken an update between the two. In 0.3.0 that held for any producer.

## The fix

The reader notes where compaction has left a hole. A placeholder after it whose base is from before it is a dead letter, unless its version is the
stored one plus 1.

That left one case: a consumer cannot tell a transaction's marker from one compacted record, not even with `read_uncommitted`. Doubting every marker would leave sound rows pending after each restart.
But compaction takes a key's records oldest first, and staging knows the offset of the stored value's event. So a reader that is behind in such a topic fetches that offset (`Bases`).
If the record is there, no later one of the row was taken. If it is not, the placeholder is a dead letter.

## The test

`CompactedTopicTest.placeholderKeepsNoValueThatACompactedUpdateMayHaveReplaced` and `holeOfOneOffsetIsNoMarkerIfCompactionHasTakenTheStoredValuesEvent`.

## The cost

After a backlog was compacted unread, rows with a placeholder may be pending although none of their own events was taken. A backlog with transactions costs a read of staging and a small fetch for each batch.

A hole of one offset is still let pass if there is no record to look for: if an import or an earlier release wrote the stored value, or its event lay in another partition, or retention has dropped it.
A second compaction during one slow reading is not told from the first. `REPLICA IDENTITY FULL` avoids placeholders.
