# foreign-commit-skips-events

Status: fixed
Rank: 1

Offsets that another Kafka consumer committed were trusted, so takedowns were skipped for good.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

Any offset without a bookmark counted, and the cluster's copy was made from the broker's offsets.

## The fix

The copy holds what was staged. A stranger's offset counts only if it is lower. `TopicReader` assigns itself every partition that exists, and starts
anew when the topics change. It no longer joins the consumer group.

## The test

`OffsetsTest.offsetThatAStrangerCommittedSkipsNothing`.

## The cost

Resetting the group forward no longer skips events.
