# known-snapshot-cut-by-upgrade-withdraws-nothing

Status: fixed
Rank: 2

A snapshot that was under way at an upgrade from 0.4.0 was neither swept nor named.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with real Debezium.

## The cause

That release noted no first row.

## The fix

`SnapshotEnds` looks for the row in the topic. See [Debezium's rows](../debezium-rows.md).

## The test

`DebeziumSnapshotsTest.firstRowThatAnEarlierReleaseReadIsFoundInTheTopic`

## The cost

One reading of the topic.
