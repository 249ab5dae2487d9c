# compacted-deletes-only-mark-replies

Status: fixed
Rank: 2

In a topic that also drops old events, items whose deletes were compacted away stayed served behind a dead letter. Removing a source ended the mark of any such question.

## Who found it, and how it showed

The model that made the first fix named it as what remained.

## The cause

Questions were outside the store of doubts, and such a topic was never swept.

## The fix

A value whose own event was compacted away, with no later one left, is withdrawn. A gap closes searches while a sweep of most items awaits its yes.
Closing for values without such a trace too (commit f84d2de1) was undone: a tester showed that a rollback, or a second source in a first load, then closed a cluster that had lost nothing. They get a letter, as before.
Every letter that asks has a gap of the kind `QUESTION` until it is answered.

## The test

`CompactedTopicTest.topicThatAlsoDropsOldEventsIsSweptAsFarAsItReachesAndAsksAboutTheRest`, `KafkaDoubtsTest.noDoubtEndsByTheWay`.

## The cost

A lone tombstone whose item cannot be traced still only names its source.
