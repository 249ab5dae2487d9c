# sql-lookup-case-and-padding

Status: fixed
Rank: 2

A SQL lookup served an item whose citext state was a takedown, and never found a char(n) id.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

`TAKEN_DOWN` did not hide, and a short id stayed owed although the query gave its row.

## The cause

Only the connector knew which spellings the server holds equal.

## The fix

`Caseless` serves both. A lookup spells a value as `hide_when` does, and matches ids as their type does: without padding or case, and as numbers or
UUIDs.

## The test

`SqlLookupTest.whatTheServerHoldsEqualIsEqual`.

## The cost

A few queries of the catalog for each new connection.

## What remains

A collation is seen only on a column of a table or a view, since a result does not name that of an expression.
