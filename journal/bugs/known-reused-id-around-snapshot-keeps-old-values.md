# known-reused-id-around-snapshot-keeps-old-values

Status: fixed
Rank: 2

An id that was used again around a snapshot kept the old item's values, under a mark.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with real Debezium.

## The cause

No event shows it.

## The fix

A new or changed owner beside such groups is refused without a life or `reuses_ids: false`, also in a cluster's first configuration. In one that is in force, the doubt closes searches. See [Debezium's rows](../debezium-rows.md).

## The test

`DebeziumSnapshotsTest.ownerThatCannotTellAnIdsItemsApartIsRefusedUnlessItIsInForce`

## The cost

One line of configuration.
