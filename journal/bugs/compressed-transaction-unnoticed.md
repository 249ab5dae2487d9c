# compressed-transaction-unnoticed

Status: fixed
Rank: 2

With MySQL's `binlog_transaction_compression` on, a row's change could be lost without a gap, as when the source restarted in the middle of its transaction.

## Who found it, and how it showed

A model that worked on the connectors, before 0.5.0 was released.

## The cause

`CompressedTransactions` remembered an entry only in memory, and for one partition. Also, a compressed row may take under a byte, so its position plus its number could pass the next transaction's.

## The fix

A position is now that of the entry alone. `SharedEntry` orders a row's changes within one by their offsets, and knows a copy by the digests of its old and new row, which the cell keeps.
Where those cannot tell, the source has a gap. `CompressedTransactions` is deleted. See [the order of a database's log](../log-order.md#compressed-transactions).

## The test

`CompressedTransactionTest`, the brand `COMPRESSED` in `ModelDatabaseTest`, and `RealDebeziumTest.compressedTransactionEndsInItsLastState`, which failed without the fix on MySQL 9.6.

## The cost

A cell that MySQL's stream wrote grows by about 15 bytes, and each event's row is hashed twice.
