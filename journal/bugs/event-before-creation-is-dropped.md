# event-before-creation-is-dropped

Status: fixed
Rank: 2

Another group's Kafka event was dropped if it was read before its id was created again.

## Who found it, and how it showed

It was known from the manual, and a rule test showed it. The same event counted if it was read a moment later.

## The cause

A tombstone kept only takedowns, and rows that a life or a database's log gave to the next item.

## The fix

It keeps an event above the floor for the next item, so the order of topics no longer matters. See [one order](../one-order.md) for the rule.

## The test

`LivesTest.eventOfAnotherTopicCountsWhetherItIsReadBeforeOrAfterTheCreation`.

## The cost

A tombstone holds such a value even if no item follows. Without lives, the old item's late event counts for the new one, as it always did after the creation.
