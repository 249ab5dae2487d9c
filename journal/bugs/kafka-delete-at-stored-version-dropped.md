# kafka-delete-at-stored-version-dropped

Status: fixed
Rank: 1

A Kafka delete that named the stored version was dropped in silence.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

Staging answered `superseded`, which the connector took for an old event.

## The fix

A delete with a place that names the stored version applies just above it.

## The test

`EventsTest.deleteAtTheStoredVersionDeletes`. The case's script waits for a consumer group that has members, and the connector no longer joins one. So
it was run as a copy that waits for the same offsets in the configured group.

## The cost

None.
