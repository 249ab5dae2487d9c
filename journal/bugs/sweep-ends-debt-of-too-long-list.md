# sweep-ends-debt-of-too-long-list

Status: fixed
Rank: 2

A sweep emptied a list that the snapshot had found too long, and ended its debt. The item was then served, although its table had blocks for it.

## Who found it, and how it showed

The model that worked on children, by reading. In a test, three blocks of 750 kB were inserted while the slot was lost, and the group ended empty instead of pending.

## The cause

A list that does not fit is owed at the snapshot's version. The sweep wrote an empty list at that same version, which paid the debt.

## The fix

`ChildSweep` writes just below a snapshot's version.

## The test

`PostgresChildrenTest.sweepKeepsTheDebtOfAListThatTheSnapshotFoundTooLong`.

## The cost

None.
