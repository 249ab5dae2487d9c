# partition-came-and-went

Status: fixed
Rank: 2

Rows of a partition that was added and dropped between two looks were served, though the table had none of them.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

30 items were served for a table of 20.

## The cause

The partitions were the same at both looks, and the log says nothing of a DROP.

## The fix

The log describes a partition just before its first change. One that the session does not know ends the epoch.

## The test

`PostgresUpkeepTest.rowsOfAPartitionThatCameAndWentAreWithdrawn`.

## The cost

None.
