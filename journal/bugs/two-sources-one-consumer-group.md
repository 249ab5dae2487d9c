# two-sources-one-consumer-group

Status: fixed
Rank: 1

Two Kafka sources with one topic and one `group.id` each got half the events.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

The consumer group shared the partitions out between them.

## The fix

`TopicReader` assigns itself every partition that exists, and starts anew when the topics change. It no longer joins the consumer group. Each source
ignores the other's offsets.

## The test

`OffsetsTest.twoSourcesUnderOneGroupEachGetEveryEvent`.

## The cost

After a restart such a source may go on from the cluster's copy, some seconds earlier.
