# transaction-marker-taken-for-compaction

Status: fixed
Rank: 3

After an outage, a transaction's marker paused the source with a warning of compaction.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

Any skipped offset called for a sweep, and a topic that also deletes got a letter in its place.

## The fix

The letter comes only if some stored value has no event left in the topics. Retention can still cause that. See [Debezium's rows](../debezium-rows.md).

## The test

`CompactedTopicTest.markersAfterAnOutageRaiseNoAlarm`

## The cost

One reading of the topics.
