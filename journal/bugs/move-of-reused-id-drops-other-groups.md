# move-of-reused-id-drops-other-groups

Status: fixed
Rank: 1

An item whose id had been used before lost its other groups in a move, if the insert was read first.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, before 0.6.0 was released. It showed on real processes, with real Debezium.

## The cause

A delete without a life was dropped only if the id had never had one.

## The fix

It is also dropped if the insert is of its own transaction. See [Debezium's rows](../debezium-rows.md).

## The test

`DebeziumKeysTest.moveOfAnIdsSecondItemKeepsItsOtherGroups`

## The cost

None.
