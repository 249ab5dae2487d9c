# compressed-backlog-kills-every-node

Status: fixed
Rank: 1

A backlog of large, well compressed Kafka events exhausted the heap of one node after another.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

A poll was bounded in compressed bytes and at 4,000 records, and batches did not count their events' bytes.

## The fix

A poll takes 16 records, a reading stops at 2 MiB unpacked, and a batch is full at 4 MiB of events. Rows that are read to judge events come a page at
a time, and lose their large values at once.

## The test

`OffsetsTest.compressedBacklogIsUnpackedALittleAtATime`.

## The cost

Many more polls, each from the client's buffer. One record must still fit in the heap, as the client unpacks it whole.
[The connector's rate](../places.md#the-cost) fell by about a third, with this and the other fixes together.
