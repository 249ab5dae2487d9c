# debezium-placeholder-overtakes-update

Status: fixed
Rank: 2

On a topic that had been given another partition, a placeholder overtook the update before it, and an outdated large value was served.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

An amendment was filled from whatever was stored.

## The fix

While the source is not proved current, a placeholder whose base came from another partition is a dead letter, unless its version is the stored one
plus 1. A replay fills it.

## The test

`EventsTest.placeholderTakesNothingFromAFormerRowOrFromAPartitionThatMayBeBehind`. The case's script waits for a consumer group that has members, and
the connector no longer joins one. So it was run as a copy that waits for the same offsets in the configured group.

## The cost

Those items are pending until an operator replays. In a backlog, a poll with placeholders waits for staging, and reads those rows.
