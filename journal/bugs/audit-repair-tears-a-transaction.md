# audit-repair-tears-a-transaction

Status: fixed
Rank: 2

While the audit repaired an item's children, a child's delete could show before the rest of its transaction.

## Who found it, and how it showed

One model found it by reading, and another reproduced it, before 0.5.0 was released. An item was served with its old title and without the tag that the same transaction had deleted.
The stream writes children's own rows ahead of their items, and the repair left out each child whose own row had gone.

## The fix

The repair reads the own rows, waits until the stream has passed them, and only then writes the item. [Debts had the same race](altered-child-table-loses-changes.md#a-second-cause-of-torn-transactions).

## The test

`PostgresChildrenTest.auditsRepairShowsNoDeleteAheadOfItsTransaction`, which failed before.
