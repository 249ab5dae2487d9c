# way-back-keeps-holds

Status: fixed
Rank: 2

Rows that 0.6.0 withheld for a truncation stayed pending for good after going back to 0.5.0.

## Who found it, and how it showed

A tester, a model, truncated one of a topic's two tables before the finish, went back to 0.5.0, and discarded the question. The other table's rows stayed pending, in both releases.

## The cause

`RowsOfOtherNames` wrote holds with the stamp `TABLE_IN_DOUBT` at any level, and 0.5.0 never lifts those. It is the mistake of [mixed-cluster-serves-held-delete](mixed-cluster-serves-held-delete.md).

## The fix

Until the finish there is only the question, as in 0.5.0. A source that sees the finish then withholds the rows of its open questions.

## The test

`KafkaTruncationTest.truncationOnlyAsksBeforeAnUpgradeIsFinished`. No kept test has the finish.

## The cost

Until the finish, rows that may have been truncated are served, with the question's mark. That lasts until the answer if their source was not running at the finish.
