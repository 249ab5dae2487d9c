# sweep-withdraws-unreadable-events

Status: fixed
Rank: 2

A compacted topic's sweep withdrew live items whose events it could no longer read, with no letter and no mark.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. The registry lost the old schemas of 50 of 200 items, and the next sweep withdrew those 50.

## The cause

An event in which no id could be read marked no row, and so counted as proof that its id was gone.

## The fix

The reload notes where such events stand, and keeps each value whose own event is among them.
Compaction takes an event before the tombstone that follows it, so that row has lost no delete.

## The test

`CompactedTopicTest.sweepKeepsAnItemWhoseEventCanNoLongerBeRead`. The tester's case is right.

## The cost

Up to 100,000 places in memory during a sweep. With more such events, it asks before it withdraws anything, which no test covers.
An item is still withdrawn if its value's event was compacted away for a later one that cannot be read. That one is a dead letter, unless it was readable then and changed nothing.
