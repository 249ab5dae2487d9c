# discard-cancels-approved-truncation

Status: fixed
Rank: 2

If an operator resumed a Kafka source and discarded its truncation's letter within 2 s, the truncated rows stayed served, and the cluster was healthy.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. A restore opened with 20 truncated rows.

## The cause

The connector looks at the approval every 2 s, and only the letters say what to withdraw.

## The fix

While an approval stands, a discard leaves a truncation's questions (`Doubts.approvedAmong`). The connector removes each when its rows are withdrawn.

Copying the letters at `resume` was weighed. A `resume` that failed midway could leave a copy that withdraws values much later.

## The test

`KafkaTruncationTest.discardAfterResumeCancelsNoWithdrawal`.

## The cost

Such a discard counts 0. A truncation that asks its own question before the connector has seen the approval still takes the approval back, and the source stays paused.
