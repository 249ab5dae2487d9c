# busy-keyless-children-stay-pending

Status: open
Rank: 2

In a child table without a key, an item whose mapped values keep changing is pending nearly all the time. A primary key avoids that.

## Who found it, and how it showed

The model that fixed [busy-children-stay-pending](busy-children-stay-pending.md), by reading. A test shows that one such change leaves the group pending. The share of the time was not measured.
By the code, the same goes for a child with a generated column that is changed in a savepoint.

## The cause

Each change raises the item's debt before the last one is paid. `FamilySighting` completes only a child that has a key, and whose row names the change's own transaction.

## The next step

Take a whole reading for the last change that it shows, once the log has proved that the commits showed in their order. That was not tried.

## The test

`PostgresChildrenTest.busyChildWithoutAKeyIsNotPendingWhenAMappedValueChanges` is expected to fail.
