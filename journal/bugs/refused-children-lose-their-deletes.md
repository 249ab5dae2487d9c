# refused-children-lose-their-deletes

Status: fixed
Rank: 2

A deleted child went on hiding its item if its transaction took the group past 2 MiB.

## Who found it, and how it showed

A tester, a model that wrote none of the code, on release 0.5.0. One transaction deleted a flagged caption and added three long ones.

## The cause

The whole change became a debt, and the payment of a debt lifts no takedown.

## The fix

Wherever a change of children becomes a debt, its removals go with the announcement: in staging, in `Delivery`, in `LoggedChildren` and in `HeldChanges`.

## The test

`PostgresChildrenTest.deleteCountsThoughItsTransactionAddsMoreChildrenThanFit`.

## The cost

A transaction that changes one item's children over 100,000 times keeps only its first 90,000 removals.
