# aborted-transaction-taken-for-compaction

Status: fixed
Rank: 2

One crash of an exactly-once Connect turned a whole backlog of updates into dead letters that no replay mended.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, with real Debezium. Nine of ten edited items stayed pending.

## The cause

`Progress.noteHole` excused only a hole of one offset. An aborted event and its marker make two.

## The fix

A second consumer, which also reads aborted records, looks into the hole. Compaction takes every aborted record that it passes, so one that is still there proves the hole innocent.
Excusing every hole of a transactional partition was weighed and not built: a compacted delete would then pass unnoticed.

## The test

`CompactedTopicTest.abortedTransactionIsNoCompaction`.

## The cost

One fetch for each aborted transaction of a compacted topic. Two producers' commit markers in a row still count as compaction.
