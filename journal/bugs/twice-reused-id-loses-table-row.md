# twice-reused-id-loses-table-row

Status: fixed
Rank: 2

If an id is used again twice before its row of PostgreSQL is read, the last item lacks a group with a link or a time of `serve` until the audit, so a ban misses it.

## Who found it, and how it showed

A tester of the fixes, a model that wrote none of them, on real nodes. Its control passes.

## The cause

`LeftDebts` carried the second item's debt over, so `TableRows` asked for nothing, and the payment lost to the floor.

## The fix

An earlier item's debt no longer stands in for the new item's own, so `TableRows` asks for the row beside it.

## The test

`PostgresReusedIdTest`, which locks the table so that neither read can pass. Under the rules of 0.6.0, its case with a time of `serve` and another writer of the owner fails. The case with a link was run on a real node.

## The cost

One more read of the row.
