# cut-off-standby-undoes-change

Status: fixed
Rank: 2

A comparison through a standby of PostgreSQL's that had lost its primary wrote a row's old value over its new one. No release had this.

## Who found it, and how it showed

A model that wrote none of the code, with a script against real Debezium. It cut the standby off between an update and its commit, in an idle database. A minute later the old title was served unmarked.

## The cause

An event's position lies before its commit. A standby counted as having the commit if it had applied all that it had received, which one that receives nothing always has.

## The fix

Such a standby must also show that the event's transaction has ended. To ask whether it still receives would not do, since a silent network takes a minute to show.

## The test

`LoginServerTest.standbyThatIsCutOffBetweenAChangeAndItsCommitHasNotPassedIt`.

## The cost

None.
