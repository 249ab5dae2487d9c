# key-change-waits-behind-large-transaction

Status: fixed
Rank: 3

Behind a transaction of 50,000 rows or more, the old id of a changed primary key stayed current until that transaction was staged, where a deleted one is pending at once.

## Who found it

An independent tester, a model that wrote none of the code, by reading.

## The cause

`Scout` looked only at the new row of an update.

## The fix

It also announces the old id of an owner's row whose key has changed.

## The test

`PostgresLargeTransactionTest.takedownsAndDeletesAreAnnouncedAheadOfIt`.

## The cost

None.

## What remains

A takedown in a generated column that the log lacks still waits for the large transaction. The source shows `behind` meanwhile.
