# early-insert-of-reused-id-dropped

Status: open
Rank: 2

If an id is used again, and Kafka delivers its row of a group that cannot hide before the item's creation, that row is dropped with no dead letter.

## Who found it

The fixer of the Kafka finds, a model, by reading. Its case then showed it on real processes, with events that the script writes.

## How it showed

The new item had no offer. Read after the creation, the offer was there.

## The cause

A write to a tombstone is answered `deleted`, and the connector takes that as final. Topics have no order among each other.

## The attempt

None was built yet. The event's place shows that the database made it after the delete, so it could become a dead letter, or wait on the tombstone as a takedown does.

## The test

`testbed/open-bugs/early-insert-of-reused-id-dropped`

## The cost

None.
