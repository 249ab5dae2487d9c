# large-rewrite-of-owner-drops-other-groups

Status: fixed
Rank: 1

A transaction that deleted and inserted 60,000 rows erased the other groups of most.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, before 0.6.0 was released. It showed on real processes, with real Debezium.

## The cause

Deletes beyond 16 MB were made final.

## The fix

They now wait in the topic, behind holds. Once their transaction is over the partition is read again, and only those without an insert are staged. See [Debezium's rows](../debezium-rows.md).

## The test

`DebeziumKeysTest.deletesThatFindNoRoomAreJudgedInASecondReading`

## The cost

Such a transaction is read twice.
