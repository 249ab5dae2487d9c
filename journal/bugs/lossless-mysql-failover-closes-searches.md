# lossless-mysql-failover-closes-searches

Status: fixed
Rank: 1

A failover of MySQL that lost nothing closed all searches, and one that lost changes could open no gap.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with real Debezium.

## The cause

Only positions were compared, and those of two servers have no order.

## The fix

Each partition's bookmark keeps its last GTIDs. At a change from another server `Failovers` begins the epoch without a loss, and names the source until Connect's set of GTIDs shows whether one is missing.
What remains: without GTIDs, with several `tables`, or before the topic's first change after an upgrade, a lower position is still a gap. See [Debezium's rows](../debezium-rows.md).

## The test

`DebeziumSnapshotsTest.failoverIsAGapOnlyIfTheNewServerLacksATransaction` and `GtidsTest`

## The cost

Replies name the source for up to Connect's flush interval, and without `connect` until `sources resume`.
