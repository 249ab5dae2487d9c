# aborted-transaction-ends-first-read

Status: fixed
Rank: 1

A crash of an exactly-once Connect ended a first read.

## Who found it, and how it showed

A model that wrote none of the code, with a script against the unchanged programs and real servers.

## The cause

Only four offsets of a partition were read, and a partition without a record among them passed as ended.

## The fix

Each partition must show an event that is past the snapshot, and `TopicTails` reads further back until it finds one. See [the rule](../doubts-and-proofs.md).

## The test

`KafkaFirstReadTest.tailOfAbortedRecordsShowsNoEnd`.

## The cost

None.
