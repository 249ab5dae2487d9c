# busy-children-stay-pending

Status: fixed
Rank: 2

A busy item's children stayed pending if they had a generated column or no key.

## Who found it, and how it showed

A tester, a model that wrote none of the code, on release 0.5.0. At 50 updates a second of a column that was not mapped, 344 of 352 searches missed the item.

## The cause

Each change raised the debt before the last one was paid.

## The fix

Children that the log gives in part are now read ahead, and wait among the `HotItems`, as plain rows do. A row completes only a change of the transaction that wrote it. In a table without a key, an update that changes no mapped value is dropped.

What it left was [busy-keyless-children-stay-pending](busy-keyless-children-stay-pending.md).

## The test

`PostgresChildrenTest.busyChildIsNeverPending`.

## The cost

The stream reads the item's children, and the item's changes wait up to 2 s.
