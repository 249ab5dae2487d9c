# plain-delete-makes-cluster-unhealthy

Status: fixed
Rank: 3

In a quiet table of PostgreSQL whose key has several columns, a delete made the cluster unhealthy for some minutes.

## Who found it, and how it showed

A tester, a model that wrote none of the code, with real Debezium.

## The cause

Its hold, which waits for the insert of a move, counted as an overdue debt.

## The fix

`DebtIndex` lists such a hold of the owner's with the bulk debts, which have no age. The list is stored, so that outlasts a restart. The item still counts as owed.

## The test

`BulkDebtsTest.deleteThatWaitsForItsInsertIsNotOverdueUnlikeOtherHolds`. The tester's case is right.

## The cost

If such a hold never ends, only its source's state reports that. An owner with a lookup keeps the hold as a live debt.
