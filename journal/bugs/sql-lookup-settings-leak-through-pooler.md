# sql-lookup-settings-leak-through-pooler

Status: fixed
Rank: 2

Through PgBouncer in transaction mode, a SQL lookup left its settings on a connection that the application then used.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

The application's queries timed out after 2 s, failed under row security, and ran at `read committed`. No release had this bug.

## The cause

The settings were made once for each connection, for its session.

## The fix

A lookup makes them in the transaction of each query (`Database.queryShared`).

## The test

`SqlLookupTest.settingsEndWithEachQuery`.

## The cost

Two more statements in the request of each batch.

## What remains

The connector itself needs a session of its own, so its `url` must not name a pooler.
