# uncommitted-state-flashes

Status: fixed
Rank: 2

A row that a transaction inserted and then hid was served for a moment in its first state, which the database never committed.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

With an `AFTER INSERT` trigger that blocks the row, 124 of 200 were returned by a search. Release 0.3.0 returned none, since its batches happened to fold
the two.

## The cause

Each change of a transaction was staged as it came, and a creation is a wave of its own.

## The fix

`HeldChanges` keeps a transaction until its commit, and gives only its last word on each row. Past 8 MiB it sorts the changes into files by a hash of the
id, and each file again in the same way. It replaces two classes that held only deletes and creations, one of which asked staging whether a delete still
stood.

## The test

`PostgresItemsTest.stateThatWasNeverCommittedIsNeverStaged`, with 1 row and with 40,000, and `HeldChangesTest`.

## The cost

A large transaction is written to the node's disk once or twice, and its first row is staged only when its last has been read.

## What was weighed

Folding an update into its creation mends only changes that share a batch. A trigger runs at the end of its statement, which may be a million rows later.

## What remains

If a transaction would take a fifth of the node's free disk, its rows go on in parts, so an earlier state may show. Its deletes still wait.
