# first-read-of-aged-topic-serves-takedowns

Status: fixed
Rank: 1

A topic whose snapshot had expired counted as read, so taken-down items were served unmarked.

## Who found it, and how it showed

A model that wrote none of the code, with a script against the unchanged programs and real servers.

## The cause

The proof never looked at a partition's oldest offset.

## The fix

`ReadProof` takes a topic that begins above offset 0, and is not compacted alone, for unread until it has a whole initial snapshot, a reload or a yes. Plain topics go the same way. See [the rule](../doubts-and-proofs.md).

## The test

`KafkaFirstReadTest.topicThatHasLostItsFirstEventsNeedsASnapshotOrAYes`.

## The cost

Such a first read needs a snapshot, an import or one command. So does one during which retention drops events that were read already. The owner's own expired rows are still missing without a mark.
