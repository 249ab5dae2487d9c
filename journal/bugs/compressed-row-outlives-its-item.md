# compressed-row-outlives-its-item

Status: fixed
Rank: 2

Another table's row from a compressed transaction that deletes its item went to the id's next item.

## Who found it, and how it showed

It was known from the manual and the journal of 0.5.0. A model that listed the promises counted it as a bug.

## The cause

All changes of such a transaction have one position.

## The fix

No event can order them, so a new owner is refused without a life or `reuses_ids: false`. Where a table names no life, the doubt that `OldItemsRows` opens now closes searches. See [Debezium's rows](../debezium-rows.md).

## The test

`DebeziumSnapshotsTest.ownerThatCannotTellAnIdsItemsApartIsRefusedUnlessItIsInForce`

## The cost

One line of configuration.
