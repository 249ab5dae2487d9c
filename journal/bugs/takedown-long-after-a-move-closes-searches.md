# takedown-long-after-a-move-closes-searches

Status: fixed
Rank: 2

Long after a database had moved, an insert under a once deleted key closed all searches.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with real Debezium.

## The cause

Only that deleted row still had a position of the old log, so it was the first to show the move.

## The fix

`Epochs` looks for a swept snapshot between the row's last change and this one, at a lower position, and then begins the epoch there without a gap. See [Debezium's rows](../debezium-rows.md).

## The test

`DebeziumSnapshotsTest.rowThatWasDeletedBeforeASweptMoveOpensNoGap`

## The cost

None.
