# tombstone-with-numeric-key-misses-item

Status: fixed
Rank: 2

A lone Debezium tombstone with a `numeric` key deleted the key's base64, and the item stayed served.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

Only values were decoded by their schema.

## The fix

Keys go through the same code (`Columns.payload`).

## The test

`EventsTest.decimalsAreDecodedInArraysAndInKeys`. The case's script waits for a consumer group that has members, and the connector no longer joins
one. So it was run as a copy that waits for the same offsets in the configured group.

## The cost

None.
