# sweep-overtakes-snapshots-rows

Status: open
Rank: 2

After a repeated snapshot of Debezium's, its last few rows can be withdrawn for a moment, if their partition is written over ten seconds after the last row's.

## Who found it, and how it showed

A model that worked on the connectors, before 0.5.0 was released. `DebeziumRandomTest.indexFollowsMySql` failed once, with Kafka Connect starved of CPU: five items near the end of the ids' order lost a row and got it back.

## The cause

The sweep began once the snapshot's last row was read, and every partition up to its end at that moment. But a producer writes its partitions in no common order, so earlier rows may still be on their way.
The failed run kept no log of its sweeps. The cause is inferred from the ids, and the test below shows the same fault.
Two more runs failed on a busy machine before the change below, in ways that fit: a row went and came back, and a takedown's row was reported as gone.

## The fix

It is only narrowed. A sweep that finds rows missing from a topic with several partitions waits until ten seconds after the last row was read, reads every partition to its end, and counts again.
No event says that a partition has all of a snapshot's rows, so a producer that stalls for longer can still cause it.

## The test

`KafkaReloadTest.rowThatReachesItsPartitionAfterTheSnapshotsLastIsNeverWithdrawn`, which failed without the fix.

## The cost

Rows that are really gone are withdrawn up to ten seconds later, and a gap that waits for that ends as much later.
