# sql-lookup-refused-by-statement-pooler

Status: fixed
Rank: 3

A SQL lookup through PgBouncer in statement mode never succeeded.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

The lookups were `retrying` with "transaction blocks not allowed in statement pooling mode". It came with the fix of `sql-lookup-settings-leak-through-pooler`, so no release has it.

## The cause

Each query stood between a `begin` and a `commit`, which were requests of their own.

## The fix

`Database.queryShared` sends the settings and the query as one request, which is one implicit transaction. The driver would part a request before a statement that it has prepared, or in the simple protocol, so the connection allows neither.

## The test

`SqlLookupTest.queryOpensNoTransactionBlock`.

## The cost

The queries of the catalog about a result's columns run under the session's own settings, bounded only by the socket's timeout.

## What was set aside

`begin` and `commit` within the one request. A refused id would leave that block open, which such a pooler does not allow either.
