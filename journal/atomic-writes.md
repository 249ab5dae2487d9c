# One transaction's changes to one item

## The problem

Staging took each group's change by itself. To keep a query from seeing half of a transaction, the PostgreSQL connector ordered its changes: what hides first, what releases last.
That took `ItemOrder`, `Verdicts`, the turns in `stream/Batch`, a part of `HotItems` and `Overtaking.belongTogether`, and each came with a bug
([1](bugs/release-overtakes-mended-title.md), [2](bugs/release-leaves-without-its-mended-title.md), [3](bugs/waiting-row-splits-its-transaction.md), [4](bugs/replace-serves-taken-down-content.md)).
No order is right if two groups can both hide, and none keeps a new price from showing with the old currency.

## What was already atomic

A log entry is applied in one task of the loop, and a fetch reads at one sequence between two tasks. So nothing new is needed after staging.
Four places could part an item's changes on their way into an entry: the cut of a write into requests, the check for room, the resend of urgent changes alone, and the bound on an entry's rewrites.

| Option (only the last was built) | Trouble |
|---|---|
| A change that holds other changes | A dozen classes look at a change's group and give it one answer. Each would need a second case |
| A mark on each change that binds it to the next | The connector's steps add and reorder changes, and would have to keep the marks right |
| **A property of the whole write, which binds all changes with one id** | Chosen. Lists of changes and of answers stay flat, and only those four places ask |

The price is that a connector's batch binds an item's earlier transactions too. That is harmless, and it lets them fold freely, which the turns had prevented.

## Two kinds of failure

A caller over HTTP can be told that nothing applied, so `ALL_OR_NONE` tries the changes on a copy of the row first. A database has committed already.
For it, `OWING_FAILURES` applies the rest, and makes the failed group owed in the same entry.

## Figures

One node on a busy machine took edits of three groups for each item, 200 items to a request. Six runs of 30,000 changes alternated between the two ways.
The figures are the node's CPU time for one change until it is searchable, without its compiler's: the median, and the range.

| | 20,000 items | 200,000 items |
|---|---|---|
| Plain | 21 µs (17 to 31) | 16 µs (12 to 25) |
| `atomic=true` | 20 µs (18 to 28) | 16 µs (13 to 19) |

No cost shows above the noise. The smaller size ran first, while the node was still warming up.

## What is not atomic

A transaction that would take a fifth of the free disk is still staged in parts. A write that is too large for its item is refused before the log, so its group becomes owed one round after the rest has applied.
