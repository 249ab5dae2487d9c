# missing-topic-stalls-truncation

Status: fixed
Rank: 2

While one of a source's topics was missing, a truncation in another was not carried out, and its rows stayed served.

## Who found it, and how it showed

A fixer, a model, by reading. Its test then showed it with a real broker, and events that the test writes.

## The cause

A truncation waits until the other partitions are read, and took that from the source's lag. With a topic missing the lag is never known.

## The fix

It waits for the topics that exist. The source's own lag still counts them all, and its state is still `retrying`.

## The test

`EventsTest.missingTopicHoldsUpNoTruncation`.

## The cost

If the same table also has unread events in a topic that the user may not read just then, those come after the truncation.
