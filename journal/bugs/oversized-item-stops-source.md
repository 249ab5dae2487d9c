# oversized-item-stops-source

Status: fixed
Rank: 1

Edits of one oversized item stopped a PostgreSQL or Kafka source, and all later takedowns with it.

## Who found it, and how it showed

It was a known limit of 0.3.0. An independent tester, a model that wrote none of the code, showed it on real processes.

## The cause

The refusal for size is `throttled`, so the connector sent it again for ever, and each such batch kept its room.

## The fix

For a connector that refusal is final (`Context.write`). The event is a dead letter, and its group is pending. HTTP writers still get `throttled`.

## The test

`EventsTest.editsThatTheirItemHasNoRoomForAreLettersAndHoldUpNothing`. The case's script covers PostgreSQL too.

## The cost

Once the item is smaller, Kafka's letters need a replay.
