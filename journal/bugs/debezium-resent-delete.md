# debezium-resent-delete

Status: fixed
Rank: 1

A Debezium delete that was delivered twice deleted the newer item under its id, with its other groups' values.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

The delete lost its version, and was known as a copy only by its offset. Copies come at new offsets.

## The fix

A delete keeps a version that is exact. Its place also has the database's time and log position, which tell a copy when the version is a revision
column. For other databases than PostgreSQL the old row's revision is trusted above 1, so there a copy of a delete at revision 0 or 1 is still not
recognised.

## The test

`TableHistoriesTest`, whose seeded histories must end equal to their table (`DOUBLED`), and `PlacesTest`. The case's script waits for a consumer group
that has members, and the connector no longer joins one. So it was run as a copy that waits for the same offsets in the configured group.

## The cost

That of [places](../places.md).
