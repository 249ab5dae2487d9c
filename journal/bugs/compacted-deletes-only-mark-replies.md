# compacted-deletes-only-mark-replies

Status: fixed
Rank: 2

In a topic that also drops old events, items whose deletes were compacted away stayed served behind a dead letter. Removing a source ended the mark of any such question.

## Who found it, and how it showed

The model that made the first fix named it as what remained.

## The cause

Questions were outside the store of doubts, and such a topic was never swept.

## The fix

A value whose own event was compacted away, with no later one left, is withdrawn. For values without such a trace a gap closes searches, and so it does while a sweep of most items awaits its yes.
Every letter that asks has a gap of the kind `QUESTION` until it is answered.

## The test

`CompactedTopicTest.topicThatAlsoDropsOldEventsIsSweptAsFarAsItReachesAndClosesForTheRest`, `KafkaDoubtsTest.noDoubtEndsByTheWay`.

## The cost

Such a topic can close searches until a complete import, from `upgrade finish` on.
