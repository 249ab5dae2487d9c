# second-row-of-an-id-lifts-takedown

Status: fixed
Rank: 1

Through Debezium, deleting one of an item's two takedowns lifted both.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on release 0.6.0 with real Debezium.

## The cause

A table with two rows for an id was mapped without `many: true`, and the second insert was taken for the next value.

## The fix

An insert that finds its id living is checked against the topic. Once two rows are proven, the source has a gap, and none of its events lifts a takedown (`SecondRows`). See [the design](../evidence-in-rows.md).

## The test

`RealRowsTest.deleteOfOneOfTwoTakedownsLiftsNothing`, which also follows the remedy. `DebeziumRowsTest` has a restart, a topic that has lost the first row, and four histories that must raise no alarm.
