# atomic-hot-item-stays-pending

Status: open
Rank: 2

An item that atomic writes announce faster than its lookup answers is pending all the time. It remains of `hot-item-is-never-searchable`.

## Who found it, and how it showed

Its fixer, a model, read it in the code and then showed it on a real node. Searches did not find the item.

## The cause

`Intake` looks nothing up for an atomic write, since a value that staging refuses would undo the item's other lines.

## The fix

None yet. Let such an announcement wait too, and send the item's own lines again if a value is refused. The first try must then leave no trace in a writer's window.

## The test

`testbed/open-bugs/fetching/atomic-hot-item-stays-pending`, which is expected to fail.

## The cost

None yet.
