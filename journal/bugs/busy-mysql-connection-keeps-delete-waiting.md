# busy-mysql-connection-keeps-delete-waiting

Status: fixed
Rank: 2

Without GTIDs, a busy connection kept its delete waiting, and its partition's offset with it.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, before 0.6.0 was released. It showed on real processes, with real Debezium.

## The cause

The connection stood for the transaction, so each later commit renewed the wait. The first fix for changed keys brought this.

## The fix

Without a GTID, only events with the delete's own time renew it. See [Debezium's rows](../debezium-rows.md).

## The test

`DebeziumKeysTest.laterCommitsOfItsConnectionKeepNoDeleteWaiting`

## The cost

None.
