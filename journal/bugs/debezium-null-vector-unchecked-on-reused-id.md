# debezium-null-vector-unchecked-on-reused-id

Status: fixed
Rank: 2

Under a reused id, Debezium's doubtful `null` cleared a vector with no letter.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

`NullCheck` forgot an id at its delete, and a creation did not bring it back.

## The fix

A creation starts what is known of the row.

## The test

`EventsTest.doubtfulNullIsCheckedUnderAReusedId`. The case's script waits for a consumer group that has members, and the connector no longer joins
one. So it was run as a copy that waits for the same offsets in the configured group.

## The cost

None.
