# complete-import-beside-debezium-ends-gap-unread

Status: fixed
Rank: 1

A complete import ended Debezium's gap though every row lost, and the lost takedown was served. An old export with high versions also lifted takedowns.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes.

## The cause

The stored versions were positions in the database's log, and were compared with the export's column.

## The fix

In such a group, a bulk row's version v is stored as [0, v], below every position. A fenced row that loses then replaces the value as a correction, unless that was written after the fence (`UnorderedRows`). See [the rule](../doubts-and-proofs.md#imports).

## The test

`StaleRepliesTest.completeImportBesideALogBringsWhatTheGapLostAndNoOldExportBeatsTheLog`.

## The cost

A read and a second write for each row that loses. A tester showed that the first form (commit f84d2de1) [lifted a takedown](fenced-import-lifts-later-takedown.md) that was repeated after the fence. Rows that 0.5.0 imported into such a group are replaced only by the stream, or by a fenced complete import.
