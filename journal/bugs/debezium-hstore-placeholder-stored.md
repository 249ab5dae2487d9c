# debezium-hstore-placeholder-stored

Status: fixed
Rank: 2

Debezium's placeholder for an unchanged `hstore` replaced the stored value.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

The list of placeholders lacked it.

## The fix

`Columns` knows both forms for `hstore`, that of `bytea[]`, and arrays of any kind of number, after Debezium's `UnchangedToastedPlaceholder`.
Placeholders for geometries, which one version of that file has, are not known.

## The test

`EventsTest.everyFormOfPlaceholderKeepsTheStoredValue`. The case's script waits for a consumer group that has members, and the connector no longer
joins one. So it was run as a copy that waits for the same offsets in the configured group.

## The cost

None.
