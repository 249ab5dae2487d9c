# bad-byte-wedges

Status: fixed
Rank: 1

One byte that has no UTF-8 form, in any column of a mapped table, stopped the source for good.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

The server failed on the same change at every try, also after the row was corrected.

## The cause

The server converted every column of the log to UTF-8, and a slot cannot pass a change that it fails to send.

## The fix

A database in `SQL_ASCII`, or in a single-byte encoding with holes, is asked for its bytes as they are, in the log and in queries. `ServerText`
decodes the mapped values, and a row with a bad one is a dead letter. If the server still cannot send a change, as in a multi-byte encoding or for a
row of over a gigabyte, the slot is given up and a new epoch begins.

## The test

`PostgresHardRowsTest.byteWithNoUtf8FormCostsAtMostItsRow` and `changeThatTheServerCannotSendCostsOneSnapshot`.

## The cost

A slot that is given up costs a snapshot, and the DELETEs that it still held become withdrawals.

## What was weighed

Refusing such encodings would have stopped sources that work.

## What remains

In a multi-byte encoding, a mapped value with no UTF-8 form holds a snapshot up, with the reason in `status`, until its row is corrected. Live changes
go on.
