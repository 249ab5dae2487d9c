# unmapped-blob-kills-nodes

Status: fixed
Rank: 1

One row with a large value in a column that was not even mapped took the cluster down, again after each restart.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

A `bytea` of 300 MB ended one node after another.

## The cause

The driver holds each message of the log whole, with no bound, and the connector then copied every column.

## The fix

`LogStream` reads the driver's socket itself, so `PgOutput` passes over unmapped columns, and over mapped values of more than 8 MiB, as they arrive. A
row with the latter is a dead letter.

## The test

`PostgresHardRowsTest.hugeValueIsNeverHeld`, which counts what the reading thread allocates.

## The cost

The driver has no public way to its socket, so one field is taken by reflection. Every test of the connector fails if an upgrade of the driver removes
it.

## What was weighed

A column list in the publication needs PostgreSQL 15 and a publication of our own, and makes updates fail under `REPLICA IDENTITY FULL`. The driver's
`maxResultBuffer` does not cover a stream.
