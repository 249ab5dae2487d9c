# open-transaction-looks-like-empty-topic

Status: fixed
Rank: 2

A topic that began with an open transaction counted as empty, and so as read.

## Who found it, and how it showed

A model that wrote none of the code, in release 0.5.0. No script of it was kept.

## The cause

A consumer that reads only committed events is told that such a partition ends at 0.

## The fix

The shortcut for empty topics is gone. The reader must pass the partitions' true ends. See [the rule](../doubts-and-proofs.md).

## The test

`KafkaFirstReadTest.plainTopicCountsOnlyOnceItExistsAndHasNoOpenTransaction`.

## The cost

An empty topic takes about a second to count as read.
