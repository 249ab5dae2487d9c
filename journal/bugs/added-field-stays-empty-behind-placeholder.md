# added-field-stays-empty-behind-placeholder

Status: fixed
Rank: 2

A field that was added for a large column stayed empty through later updates of its row.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with real Debezium.

## The cause

The placeholder kept a stored value that had never had the field.

## The fix

From level 4 on, staging refuses such an amendment, so the event is a dead letter and the group is pending. A path that is changed to another column still keeps the old column's value. See [Debezium's rows](../debezium-rows.md).

## The test

`DebeziumKeysTest.placeholderForAFieldThatWasAddedLaterIsNotServedAsEmpty`

## The cost

Such rows are pending until a snapshot, or a write of the column.
