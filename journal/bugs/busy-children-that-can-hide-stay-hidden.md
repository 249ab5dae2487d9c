# busy-children-that-can-hide-stay-hidden

Status: fixed
Rank: 2

Busy children with a generated column still turned pending if their group had a `hide_when`.

## Who found it, and how it showed

A tester, a model that wrote none of the code, who attacked the fixes of children before their release. 99 of 118 searches missed the item.

## The cause

`HotItems` took each change of such children for a takedown, which never waits.

## The fix

A change that can be read ahead counts only if one of its children hides.

## The test

Only the tester's script shows it. `PostgresChildrenTest.busyChildIsNeverPending` passed with the bug.

## The cost

A takedown by a generated column may wait up to 2 s, as in a plain table.
