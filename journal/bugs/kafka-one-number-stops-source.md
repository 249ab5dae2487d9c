# kafka-one-number-stops-source

Status: fixed
Rank: 1

One event with a number too large for a double stopped its source for good.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

Jackson threw an exception of its own, and the reader caught only `InvalidInputException`.

## The fix

`ValueReader` refuses such a number, and `EventReader` makes a letter of any exception from decoding one event.

## The test

`EventsTest.noMalformedEventHoldsUpTheOneBehindIt`, with 165 events. The case's script waits for a consumer group that has members, and the connector
no longer joins one. So it was run as a copy that waits for the same offsets in the configured group.

## The cost

None.
