# added-topic-never-read

Status: fixed
Rank: 1

A topic that was added to a Kafka source was never read.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote. Also
`partition-added-in-restart-never-read` and `deleted-topic-stops-other-topics`.

## The cause

A static member that came back within its session was handed its old assignment, with no rebalance.

## The fix

`TopicReader` assigns itself every partition that exists, and starts anew when the topics change. It no longer joins the consumer group. A missing
topic is left out, and named in the status.

## The test

`OffsetsTest`, with one test for each of the three.

## The cost

Kafka's tools show the group as empty. Its offsets are committed again each minute, so that they do not expire.
