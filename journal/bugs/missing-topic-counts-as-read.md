# missing-topic-counts-as-read

Status: fixed
Rank: 2

A misspelt topic of takedowns counted as read.

## Who found it, and how it showed

A model that wrote none of the code, with a script against the unchanged programs and real servers.

## The cause

The ends of no partitions add up to 0, which was taken for an empty topic. The note of the read went by the source's name.

## The fix

A plain topic must exist. The note names its topics and fields (`ReadScope`), and a yes names its gap. See [the rule](../doubts-and-proofs.md).

## The test

`KafkaFirstReadTest.plainTopicCountsOnlyOnceItExistsAndHasNoOpenTransaction`, `KafkaFirstReadTest.neitherAProofNorAYesPassesToTheSourcesNextTopic`.

## The cost

None.
