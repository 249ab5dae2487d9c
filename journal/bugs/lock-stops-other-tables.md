# lock-stops-other-tables

Status: fixed
Rank: 2

A lock on one table stopped the changes of all the source's tables, for as long as it was held.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

A takedown in another table was served only once the lock was released.

## The cause

The look at the catalog used `pg_publication_tables`, `pg_partition_tree` and `pg_get_expr`, which lock the tables. When it timed out, it ended the
stream.

## The fix

It reads only plain catalogs.

## The test

`PostgresUpkeepTest.lockOnOneTableStopsNoOther`, which also starts the connector under the lock.

## The cost

Freshet itself now works out which tables a publication covers.
