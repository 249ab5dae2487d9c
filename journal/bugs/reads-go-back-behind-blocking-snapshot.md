# reads-go-back-behind-blocking-snapshot

Status: open
Rank: 2

Around Debezium's blocking snapshot, or PostgreSQL's repeated initial one, a row can show older values until the stream catches up, if it changes as the snapshot begins, Kafka Connect stalls for over 20 seconds, or over 16 MB of changes wait; incremental snapshots avoid this.

## Who found it, and how it showed

A model that worked on the connectors, before 0.5.0 was released.

## The cause

No event says which of the following changes a snapshot's row already holds. See [the order of a database's log](../log-order.md).

## The fix

There is none yet. A gap at the end of the wait would also close searches in ordinary use, where a quiet row's last commit is dated before the snapshot and shows after it.
Waiting for ever would lose that change. Debezium's heartbeats could tell a stall from a quiet table.

## The test

`DebeziumRandomTest` excuses the ids that a snapshot misdated from "no read goes back". They must still end equal.

## The cost

A takedown can be lifted for that time.
