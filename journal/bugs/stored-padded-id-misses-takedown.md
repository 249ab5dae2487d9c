# stored-padded-id-misses-takedown

Status: open
Rank: 2

An item that is already stored under a padded `char(n)` id from Debezium is hidden only by a takedown that spells the id with its padding.

## Who found it, and how it showed

A model that worked on the connectors, before 0.5.0 was released.

## The cause

Ids are compared byte for byte, and those that 0.4.0 stored must keep working.

## The fix

There is none yet. It needs a migration of ids, like the PostgreSQL connector's.

## The test

There is none yet.

## The cost

A takedown without the padding is accepted, and hides nothing.
