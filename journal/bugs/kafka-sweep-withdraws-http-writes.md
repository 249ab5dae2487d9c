# kafka-sweep-withdraws-http-writes

Status: fixed
Rank: 1

A needless sweep of a compacted topic withdrew acknowledged HTTP writes.

## Who found it, and how it showed

It was a known limit of 0.3.0. An independent tester, a model that wrote none of the code, showed it on real processes.

## The cause

A transaction's marker after an idle time passed for compaction, and a cell did not say who wrote it.

## The fix

A hole's age counts from when the reader was last proved to be at the end. A sweep withdraws unasked only values that have a place.

## The test

`CompactedTopicTest.sweepKeepsWhatARequestWrote`. Only the case's script shows that the idle topic is no longer swept.

## The cost

Values that an earlier release wrote need approval too.
