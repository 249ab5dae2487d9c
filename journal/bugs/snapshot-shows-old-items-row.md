# snapshot-shows-old-items-row

Status: open
Rank: 2

Without a `life`, a new item that comes in a Debezium snapshot can show the old item's row of another table, until that row's delete is read.

## Who found it, and how it showed

A model, with the random workload on real Debezium. `DebeziumRandomTest` was then made to excuse it, so that test is looser than the promise.

## The cause

A snapshot's row does not say when it was inserted, and the tables' topics are read in no common order.

## The fix

There is none yet.
