# recreated-item-missing-in-mariadb-trial

Status: open
Rank: 2

An item that was deleted and created again stayed missing, unmarked.

## Who found it, and how it showed

`DebeziumRandomMySqlTest.indexFollowsMySql`, in one of two runs of seed 1 on MariaDB, after a move, a crash of Connect and a blocking snapshot.

## The cause

It has not been traced.

## The fix

None has been tried.

## The test

That test, in some runs.

## The cost

None.
