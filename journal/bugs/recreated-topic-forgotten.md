# recreated-topic-forgotten

Status: fixed
Rank: 3

A Kafka topic that was made again after a restart left no dead letter, if its source had a second topic.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

The cluster's copy of the offsets held only the partitions that were assigned.

## The fix

It keeps those of a missing topic for as long as the source names that.

## The test

`OffsetsTest.deletedTopicStopsNoOtherAndIsReportedWhenItIsMadeAgain`.

## The cost

None.
