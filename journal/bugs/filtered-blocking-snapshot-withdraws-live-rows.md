# filtered-blocking-snapshot-withdraws-live-rows

Status: fixed
Rank: 1

A filtered blocking snapshot that came before any streamed commit was taken for whole, and the rows outside its filter were withdrawn.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with real Debezium.

## The cause

Only a commit in `source.sequence` marked a snapshot as blocking.

## The fix

Debezium's source shows that a blocking snapshot skips the step which takes an offset. So it repeats the last snapshot's position and transaction, and `SnapshotLog` now goes by that. If Connect shows a mode that copies no rows, the sweep needs a yes. See [Debezium's rows](../debezium-rows.md).

## The test

`DebeziumSnapshotsTest.blockingSnapshotBeforeAnyCommitWithdrawsNothing` and `snapshotOfAConnectorThatCopiesNoRowsAtItsStartNeedsAYes`

## The cost

One more field in a stored marker, which 0.5.0 ignores.
