# large-transaction-delays-takedowns

Status: fixed
Rank: 3

A takedown that is committed just after a transaction of millions of rows takes longer than 5 s.

## Who found it

A model that loaded the system with large transactions, on real processes.

## How it showed

One transaction of 10 million rows held later takedowns up for minutes. With 2 million rows, a takedown that was committed at once was served for 40 s more
(one run).

## The cause

A slot sends whole transactions, in commit order, and the connector stages them in that order.

## The attempt

Once a transaction passes 50,000 rows, `Scout` reads a temporary copy of the slot from just past its commit, and announces the takedowns and
deletes that it meets. A group that can hide does so while it is owed. With 2 million rows, a takedown that was committed at once was hidden after 7.1 and
7.9 s, and one that was committed 10 s later after 0.1 s. These are single runs, with the node and the server on three cores of a busy machine.

## The test

`PostgresLargeTransactionTest` for what is mended, and `testbed/open-bugs/large-transaction-delays-takedowns` for the rest.

## The cost

For each such transaction the server decodes its log a second time, on one more slot and sender. If it has fewer than two of either to spare, takedowns
wait as before, and the node's log says so.

## Why it stays open

With `pg_recvlogical` and no Freshet, the server took 21.8 s to send those 2 million rows, and 4.3 s merely to pass them. So no
reader of one stream could do it, whether it spools the rows or has them streamed before the commit, and a second one that starts at the commit is late by about 2 s for each million
rows. A slot that is made after the commit would skip them, but it would miss the very takedowns that are late now. Querying the table for hidden rows
needs an index that it may not have, and finds no delete.

## The second attempt

A second slot that is always read, with `streaming = on` and a row filter for takedowns, decodes a transaction while it is still being written. With a script in Freshet's place, on PostgreSQL 15,
it gave a takedown 0.1 and 0.2 s after one writer's 2 and 10 million rows, and 0.4 and 0.8 s after 2 and 8 million in a table with no index. These are single runs on three busy cores.
So the case can be mended, but this was not built, for these reasons:

- A filter's columns must be in the table's replica identity, or the application's `UPDATE` and `DELETE` fail. The usual identity is the primary key, and PostgreSQL 14 has no filters.
- With no filter the server sends every row twice, all the time, and at the rate above that is slower than one writer.
- It takes a second lasting slot and publication for each source, which every epoch, failover and removal would have to handle.

Nor would it keep the promise at every size. One process decodes a slot, and the lag above already grows with the transaction. Several writers can outrun it without bound, and a takedown lies behind all that they wrote.
Only asking the database at each query, or serving nothing while a source is behind, would hold in every case.

## What else waits

Other changes still wait for the whole transaction, and the source shows `behind`. A deleted item's owner group is only pending until then, so a filter on
another group still finds it.

## How it ended in 0.5.0

The delay remains, as a limit of PostgreSQL's decoding. It is no longer silent: replies name the source in `stale_sources`, and
`max_lag_ms` refuses them ([source-state](../source-state.md)). `StaleRepliesTest` and the fault checker's `Overdue` replace the case.
