# truncated-rows-are-served

Status: fixed
Rank: 2

Rows that a transaction inserted and then truncated away were served until the sweep.

## Who found it

A second independent tester, a model that wrote none of the code, on real processes.

## How it showed

20,000 drafts for 2 s.

## The cause

A truncation left the transaction's earlier rows among its held changes.

## The fix

They are dropped at the commit, but for verdicts, by which the sweep goes.

## The test

`PostgresItemsTest.rowThatItsOwnTransactionTruncatesIsNeverStaged`.

## The cost

None.
