# compaction-closes-first-load

Status: fixed
Rank: 1

A new cluster with two Debezium sources of the owner on compacted topics never opened. No release had this.

## Who found it, and how it showed

A tester of the fixes, a model that wrote none of them, on real processes.

## The cause

The fix of [compacted-deletes-only-mark-replies](compacted-deletes-only-mark-replies.md) took every value without a trace in the topic for a loss.

## The fix

That part is undone. Such values get a letter, as before.

## The test

`CompactedTopicTest.topicThatAlsoDropsOldEventsIsSweptAsFarAsItReachesAndAsksAboutTheRest`. The tester's script is right.

## The cost

None.
