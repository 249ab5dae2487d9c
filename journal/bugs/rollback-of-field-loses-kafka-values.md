# rollback-of-field-loses-kafka-values

Status: fixed
Rank: 2

After a rollback that restored a field, a Kafka source did not catch up, and a takedown stayed lost.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

An offset's bookmark named the group, but not its fields.

## The fix

It names the fields, and where any left the group. A reader that finds one back starts there (`Filling`).

## The test

`OffsetsTest.fieldThatARollbackRestoresIsFilledFromTheEventsSince`. The case's script waits for a consumer group that has members, and the connector
no longer joins one. So it was run as a copy that waits for the same offsets in the configured group.

## The cost

New events wait while those are read again. The item is served until its event is reached.
