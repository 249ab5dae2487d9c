# debezium-ignores-deleted-path

Status: fixed
Rank: 1

With `format: debezium`, `paths.deleted` was accepted and ignored, so soft-deleted rows stayed served.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

Only the plain formats asked the mapping for the flag.

## The fix

Every format heeds `deleted` and `create`.

## The test

`EventsTest.debeziumHeedsTheDeletedPath`. The case's script waits for a consumer group that has members, and the connector no longer joins one. So it
was run as a copy that waits for the same offsets in the configured group.

## The cost

None.
