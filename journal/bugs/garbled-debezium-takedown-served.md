# garbled-debezium-takedown-served

Status: fixed
Rank: 2

A Debezium event that could not be read did not withhold its item, although its key named it.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

Without `paths.key`, only a tombstone's key was read.

## The fix

A letter whose value gives no id takes it from the key's columns.

## The test

`EventsTest.garbledEnvelopeWithholdsTheItemThatItsKeyNames`. The case's script waits for a consumer group that has members, and the connector no
longer joins one. So it was run as a copy that waits for the same offsets in the configured group.

## The cost

None.
