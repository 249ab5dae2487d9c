# Staging's packages

## The problem

Staging had grown to over fifty files in one package. Their names did not show the way of a write, and any class
could call `Rows.set`, though only the applying of a log entry may.

## Options

Java has no visibility between private to a package and public, so each new boundary makes something public. A
throwaway program resolved every reference, and listed what each layout would have to open.

| Layout | What it would open |
|---|---|
| Rows and storage in a package apart from the state machine | `Rows.set`, `ChangeLog.append`, `SideKeys.put`, `WriteBack` and the row cache: all that changes a shard |
| **Rows, side keys, dead letters and exports stay with the state machine** | Of those, only `Rows.get` and the reads of the change log |

The first read better as a list of folders, and was the plan until the list of what it opened was printed. The second
was chosen (`1e96256`). Its price is a `shard` package of twenty files, and `Shard.store()` is still public, for scans.

Two knots had to be undone first. `LeaderReads` held both the leader's answers and the client's decoding of them, and
the client took its timeouts from the leader's queue. A test now keeps these packages free of cycles.

## How it was checked

The simulator's digests were the same before and after the move: seeds 1 and 2 of `random`, `split`, `rebuild` and `flood`.
