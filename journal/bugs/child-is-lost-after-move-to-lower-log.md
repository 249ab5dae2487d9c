# child-is-lost-after-move-to-lower-log

Status: open
Rank: 2

After a database moves to lower positions, a child that returns to a former item can be missing there, unmarked.

## Who found it, and how it showed

`DebeziumTrial`, once, with seed 1 on MariaDB and no lives.

## The cause

The item's list kept the child's tombstone at a version of the old log, while other children had versions of the new one. So the own row's version seems to have gone back. Where is not traced.

## The fix

None has been tried.

## The test

`DebeziumTrial` with `-Dall.faults=true`, in some runs. Its children change only then, until this is fixed. `DebeziumKeysTest.childReturnsToItsFormerItemAfterAMoveToALowerLog` tried to force it with PostgreSQL's events, and passes.

## The cost

None.
