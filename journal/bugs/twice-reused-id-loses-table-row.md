# twice-reused-id-loses-table-row

Status: open
Rank: 2

If an id is used again twice before its row of PostgreSQL is read, the last item lacks a group with a link or a time of `serve` until the audit, so a ban misses it.

## Who found it, and how it showed

A tester of the fixes, a model that wrote none of them, on real nodes. Its control passes.

## The cause

By reading, `LeftDebts` carries the second item's debt over, so `TableRows` asks for nothing, and the payment loses.

## The fix

None has been tried.

## The test

`testbed/open-bugs/connectors/twice-reused-id-loses-table-row`, which is expected to fail.

## The cost

None yet.
