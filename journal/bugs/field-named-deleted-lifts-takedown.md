# field-named-deleted-lifts-takedown

Status: fixed
Rank: 1

In flat events, a field named `deleted` was taken for the delete flag, so a takedown emptied its group.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

The flag's default path was the field's own.

## The fix

`deleted` and `create` have no default where a field is read from that place, for Kafka and HTTP lookups alike.

## The test

`EventsTest.fieldThatIsNamedDeletedIsAField`. The case's script waits for a consumer group that has members, and the connector no longer joins one. So
it was run as a copy that waits for the same offsets in the configured group.

## The cost

Whoever meant such a field as the flag must now set `paths.deleted`.
