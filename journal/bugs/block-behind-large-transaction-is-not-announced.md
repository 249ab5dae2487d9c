# block-behind-large-transaction-is-not-announced

Status: fixed
Rank: 3

Behind a large transaction, a block was not announced if a harmless child of its item followed it.

## Who found it, and how it showed

A tester, a model that wrote none of the code, on release 0.5.0. It took 25 to 29 s, where another took 6.5 s.

## The cause

`Scout` kept one word for each item and group.

## The fix

It keeps one for each child. It still announces neither the deleted row of a required group nor a link to a banned parent.

## The test

`PostgresLargeTransactionTest.blockIsAnnouncedThoughAHarmlessChildOfItsItemFollowsIt`.

## The cost

None.
