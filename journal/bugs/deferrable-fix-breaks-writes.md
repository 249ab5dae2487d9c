# deferrable-fix-breaks-writes

Status: fixed
Rank: 1

The fix that `sources check` printed for a deferrable primary key made the application's UPDATE and DELETE fail.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

With the advised index the check passed, the connector published the table, and PostgreSQL refused its updates.

## The cause

The check counted any primary key as the replica identity. PostgreSQL counts only one that is immediate and valid.

## The fix

The check does the same, for partitions too, and also names the statement that gives the table an identity.

## The test

`PostgresUpkeepTest.fixesForADeferrableKeyLeaveTheTableWritable`, which runs the printed fixes.

## The cost

None.
