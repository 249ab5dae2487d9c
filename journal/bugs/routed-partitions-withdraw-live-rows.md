# routed-partitions-withdraw-live-rows

Status: fixed
Rank: 2

With a table's partitions routed into one topic, the first load asked about rows that were not missing, and a yes withdrew them.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on release 0.6.0 with real Debezium.

## The cause

Each partition's part of the snapshot was judged by itself, and the other parts counted as another writer's rows.

## The fix

A row that came with the snapshot's position in the log is part of that snapshot, whatever its table is called.

## The test

`RealRowsTest.partitionsInOneTopicAreOneSnapshot`.
