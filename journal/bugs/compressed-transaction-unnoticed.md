# compressed-transaction-unnoticed

Status: open
Rank: 2

With MySQL's `binlog_transaction_compression` on, which is not supported, a row's change can still be lost without a gap, as when the source restarts in the middle of its transaction.

## Who found it, and how it showed

A model that worked on the connectors, before 0.5.0 was released.

## The cause

`CompressedTransactions` remembers an entry only in memory, and for one partition. Also, a compressed row may take under a byte, so its position plus its number may pass the next transaction's.

## The fix

There is none yet. A place would have to keep the position and the row apart, and a checkpoint must not fall inside an entry.

## The test

There is none yet.

## The cost

The row stays stale until its next change or snapshot.
