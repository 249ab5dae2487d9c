# offline-partition-stops-snapshot-rows

Status: fixed
Rank: 3

An offline partition still stopped the others, if one had a snapshot's row.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, with three real brokers and Debezium. A takedown behind the row was still served after 80 s, with its source named.

## The cause

`TopicReader.sumOfOldestOffsets` asked about all partitions, which waits a minute and throws.

## The fix

It asks only about those that are being read, and waits 5 s. The others count as 0. Oldest offsets only rise, so an equal sum later still proves that nothing was dropped.

## The test

`OffsetsTest.partitionWithoutALeaderHoldsUpNoRowOfASnapshot`, with two real brokers. The tester's case is right.
Its signal is the connector's first change, so its snapshot looks like a start and closes searches until the partition is back. After an earlier change, the takedown is applied and searches stay open.

## The cost

If the offline partition has dropped everything before the snapshot, that snapshot is not known to be whole, and is not swept.
