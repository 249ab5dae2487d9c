# early-insert-of-reused-id-dropped

Status: fixed
Rank: 2

If an id is used again, and Kafka delivers its row of a group that cannot hide before the item's creation, that row is dropped with no dead letter.

## Who found it

The fixer of the Kafka finds, a model, by reading. Its case then showed it on real processes, with events that the script writes.

## How it showed

The new item had no offer. Read after the creation, the offer was there.

## The cause

A write to a tombstone is answered `deleted`, and the connector takes that as final. Topics have no order among each other.

If the row came even before the old item's delete, that delete ended it.

## The fix

A row that its database made after the delete is not the old item's (`EarlyRows`). The delete spares it, the tombstone takes it and its later events, and the next item starts with it.
A further delete, a truncation or a sweep still ends it.

A dead letter was weighed. It needs an operator for plain use, and cannot help a row that was staged before the delete was read.

## The test

`EarlyRowsTest`, which tries every order of the two topics, and `EventsTest.truncationReachesARowThatWaitsForItsItem`.

## The cost

A tombstone keeps such rows until its id is used again. The order comes from Debezium's `source`, so the delete and the row must both be Debezium's, and not a tombstone alone. Between two databases their clocks decide.
