# debezium-key-change-loses-large-value

Status: fixed
Rank: 2

After a change of key, Debezium's placeholder was filled from the new id's former row.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

An insert with a placeholder was staged as an amendment.

## The fix

It is a dead letter, or is looked up. Staging takes no unchanged values from a row that is gone.

## The test

`EventsTest.placeholderTakesNothingFromAFormerRowOrFromAPartitionThatMayBeBehind`. The case's script waits for a consumer group that has members, and
the connector no longer joins one. So it was run as a copy that waits for the same offsets in the configured group.

## The cost

The group is pending until the large column is written again.
