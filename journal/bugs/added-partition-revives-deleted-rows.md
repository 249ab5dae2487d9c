# added-partition-revives-deleted-rows

Status: fixed
Rank: 1

On a Debezium topic that had been given more partitions, deleted rows were served for good.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

The delete in the short new partition was read first and took the lowest version. The row's old insert then passed it as a creation.

## The fix

The delete keeps its version and the database's position, so the old insert is overtaken. A creation that nothing orders against a delete in another
partition is a dead letter.

## The test

`TableHistoriesTest`, whose seeded histories must end equal to their table (`LATER_PARTITION_FIRST`). The case's script waits for a consumer group
that has members, and the connector no longer joins one. So it was run as a copy that waits for the same offsets in the configured group.

## The cost

That of [places](../places.md).
