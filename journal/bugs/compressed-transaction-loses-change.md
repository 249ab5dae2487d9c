# compressed-transaction-loses-change

Status: fixed
Rank: 2

Of two changes of one row in a compressed MySQL transaction, the later could be dropped in silence.

## Who found it, and how it showed

A model that worked on the connectors, before 0.5.0 was released.

## The cause

Debezium gives all changes of such a transaction one position, and each statement numbers its rows from 0. This follows from Debezium's source. No server with compression was run.

## The fix

`CompressedTransactions` remembers the changes of the entry that each partition is at. A change that is no copy, and does not follow its row's last, opens a gap.
A dead letter was rejected, since its replay would lose in the same way and end its hold.

## The test

`CompressedTransactionTest.laterChangeWinsAcrossARestart`

## The cost

Such a database needed a snapshot. This fix has been [replaced](compressed-transaction-unnoticed.md).
