# sweep-overtakes-snapshots-rows

Status: fixed
Rank: 2

Without Kafka Connect's address, a repeated snapshot's rows were withdrawn until they came, if Debezium sent nothing to their partitions for ten seconds after its last row.

## Who found it, and how it showed

A model that worked on the connectors, before 0.5.0 was released. `DebeziumRandomTest.indexFollowsMySql` failed once, with Kafka Connect starved of CPU: five items near the end of the ids' order lost a row and got it back.

## The cause

The sweep began once the snapshot's last row was read, and every partition up to its end at that moment. But a producer writes its partitions in no common order, so earlier rows may still be on their way.
The failed run kept no log of its sweeps. The cause is inferred from the ids, and the test below shows the same fault.
Two more runs failed on a busy machine before the change below, in ways that fit: a row went and came back, and a takedown's row was reported as gone.

## The fix

A sweep that finds rows missing waits for a later change in each other partition, or for the offset that Kafka Connect commits. Replies name the source meanwhile. With `connect`, no timer is left.

Without it, the events cannot tell a quiet partition from a stalled one: [late partitions](../late-partitions.md) has the proof. So silence withdraws nothing.
After ten seconds of it the source asks its operator, and a later change in each partition still settles the question by itself.

## The test

In `KafkaReloadTest`, `rowOfAStalledPartitionIsNeverWithdrawn` outwaits the silence, and `sweepThatCanAskConnectWaitsForItsOffsetOrALaterChange` failed without the fix.
`RealDebeziumTest` reads the offsets of real connectors. No test covers the outage.

## The cost

With `connect` and a quiet topic, rows that are really gone are withdrawn after up to a minute, and a gap ends as much later. Without `connect`, both wait for a yes.
