# disconnected-debezium-leaves-replies-unmarked

Status: fixed
Rank: 2

While Debezium could not reach its database, takedowns were served in unmarked replies until the comparison was overdue, for up to five minutes.

## Who found it, and how it showed

A model that wrote none of the code. It locked Debezium's account in a real MariaDB. Kafka Connect showed the task as running for the 90 s that were watched.

## The cause

Only [the task's state](failed-debezium-leaves-replies-unmarked.md) was watched, and a task that tries to connect again counts as running.

## The fix

With `database`, `ReaderWatch` asks the server each second whether the connector's slot is active, or whether a thread sends the binary log to its user. If not, the source is behind, as for a failed task.

## The test

`ComparisonTest.debeziumThatPostgresHasLostLeavesTheSourceBehind` and `debeziumThatMySqlHasLockedOutLeavesTheSourceBehind`.

## The cost

One more connection and one small query a second for each source. A login to a replica cannot see the connector, nor can one to MySQL that lacks `PROCESS`. A server notices a silent connection only after its own timeout.
