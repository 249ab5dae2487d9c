# reused-id-owes-unfit-id-for-ever

Status: fixed
Rank: 2

If a deleted id was used again, and another table's id column could not hold it, that group stayed pending and the source `retrying`.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

`'abc'` beside a `bigint` column; no statement could mend it.

## The cause

The server refuses such an id in a query, and the refusal was tried again for ever.

## The fix

`TableReader` halves the ids of a refused query. If the server refuses a lone id even when no other column is asked for, the table has no such row.

## The test

`PostgresItemsTest.idThatAnotherTableCannotHoldHasNoRowThere`.

## The cost

None.
