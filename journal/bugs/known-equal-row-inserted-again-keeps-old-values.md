# known-equal-row-inserted-again-keeps-old-values

Status: fixed
Rank: 2

An equal row that was deleted and inserted again unseen kept the old item's values, unmarked.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with real Debezium.

## The cause

An equal row was taken for the same item.

## The fix

New sources are refused without a life or `reuses_ids: false`. In one that is in force, an equal row of a connector that starts over is a doubt like any other. See [Debezium's rows](../debezium-rows.md).

## The test

`DebeziumSnapshotsTest.ownerThatCannotTellAnIdsItemsApartIsRefusedUnlessItIsInForce` and `KafkaReloadTest.otherWritersValueNamesTheSourceIfItsIdMayBeUsedAgain`

## The cost

One line of configuration.
