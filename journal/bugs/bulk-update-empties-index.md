# bulk-update-empties-index

Status: fixed
Rank: 2

One UPDATE of a whole table with a generated column took 99% of the items out of search.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

1,111 of 150,000 items were served at the worst, and all were back after 24 s.

## The cause

Each change that lacked a value became a debt, and no debt could be paid before the stream had passed the whole transaction.

## The fix

`Lookahead` first reads such rows, a thousand at a time, and stages one whole if the table still has it as the change left it. All 150,000 now stay
served.

## The test

`PostgresHardRowsTest.updateOfAWholeTableWithAGeneratedColumnLeavesNoItemPending`.

## The cost

The reader of the log makes two queries for each batch with such rows. It waits at most 100 ms for a lock.

## What was weighed

The row's `xmin` alone would prove that it is the change's own, but under a savepoint it names a subtransaction, which the log does not. So a
generated value is also taken from a row that agrees with all that the log gives.

## What remains

A row that has changed again by then, or whose commit still waits for a synchronous standby, is pending as before.
So is most of a large update in a savepoint, if the source has several tables: see [generated-text-from-under-takedown](generated-text-from-under-takedown.md).
