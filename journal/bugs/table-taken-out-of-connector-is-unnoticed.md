# table-taken-out-of-connector-is-unnoticed

Status: fixed
Rank: 1

A table that was dropped from `table.include.list` lost all its changes, and counted as current.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, with real Debezium and a real database.

## The cause

Kafka Connect lists every topic that a connector has ever written, and that list was taken for what it writes now.

## The fix

A connector whose present settings send no table to the topic has lost changes, unless another has taken the table over.
Without a login that is concluded only where the topic's name must be its table's: no router, no unknown transform, and no character that Kafka replaces.

## The test

`DebeziumListTest.tableThatIsTakenOutOfItsConnectorIsAGapAndAnotherTablesTransformIsNone`, and `CaptureCheckTest`.

## The cost

A source that still lists the topic of a table which was dropped on purpose gets a gap, until the topic is removed or an operator vouches.
