# repeatable-read-skips-rows

Status: fixed
Rank: 1

Under a default isolation of repeatable read, a migration during a snapshot ended it early, and the rest of the table was never served.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

4,100 of 60,000 items were served, and the source said `running`.

## The cause

A rewritten table looks empty to a query whose snapshot is from before the rewrite, and the connector took an empty chunk for the end.

## The fix

Every connection pins `read committed`, under which a query takes its snapshot after it has the lock.

## The test

`PostgresUpkeepTest.rewriteDuringTheSnapshotDoesNotEndItUnderRepeatableRead`. The tester's script waits for the old text of the query, so it was run
as a copy that waits for the new one.

## The cost

None.
