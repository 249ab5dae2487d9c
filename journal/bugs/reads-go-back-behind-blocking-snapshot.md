# reads-go-back-behind-blocking-snapshot

Status: fixed
Rank: 2

Around Debezium's blocking snapshot, or PostgreSQL's repeated initial one, a row could show older values until the stream caught up, if it changed as the snapshot began, Kafka Connect stalled for over 20 seconds, or over 16 MB of changes waited.

## Who found it, and how it showed

A model that worked on the connectors, before 0.5.0 was released.

## The cause

No event says which of the following changes a snapshot's row already holds. The connector let them wait, but guessed which ones and for how long.

## The fix

They wait until the stream reaches the row's content, or passes the time of its reading. No limit of time or bytes ends the wait.
[The order of a database's log](../log-order.md#changes-behind-a-snapshot) has the options, and the assumptions on which this still rests.

## The test

`ModelDatabaseTest` stalls for an hour between reads, has no room to wait in, and reads its snapshots late. `DebeziumRandomTest` excuses no id. `LogOrderTest` has both ends of a wait on a real broker.

## The cost

If a snapshot mends a lost change, and the row changes again before the snapshot has read it, that change can wait until the table's next one. Replies name the source meanwhile, and a gap stays open.
