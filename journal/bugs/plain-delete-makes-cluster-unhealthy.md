# plain-delete-makes-cluster-unhealthy

Status: open
Rank: 3

In a quiet table of PostgreSQL whose key has several columns, a delete makes the cluster unhealthy for some minutes.

## Who found it, and how it showed

A tester, a model that wrote none of the code, with real Debezium.

## The cause

Its hold, which waits for the insert of a move, counts as an overdue debt.

## The fix

None has been tried. Leave such holds out of that count.

## The test

Its case in `testbed/open-bugs/connectors`.

## The cost

None.
