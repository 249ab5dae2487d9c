# unlisted-topic-forgets-its-offsets

Status: fixed
Rank: 2

A topic that left a source's list and came back had no gap for the events that it had dropped meanwhile.

## Who found it, and how it showed

A model that tested Kafka noted it by reading. The test below then showed it, with a real broker.

## The cause

The checkpoint forgot unlisted topics. Once the group's offsets had expired too, the topic passed for a new one.

## The fix

The checkpoint keeps them.

## The test

`OffsetsTest.eventsThatATopicDroppedWhileItWasUnlistedAreAGap`.

## The cost

A few hundred bytes in the control group for each partition that a source has ever read.
