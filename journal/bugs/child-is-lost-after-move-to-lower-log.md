# child-is-lost-after-move-to-lower-log

Status: fixed
Rank: 2

After a database moves to lower positions, a child that returns to a former item can be missing there, unmarked.

## Who found it, and how it showed

`DebeziumTrial`, once, with seed 1 on MariaDB and no lives.

## The cause

It needs no move: two runs of two lost a child without one, each inserted in the second of its key's delete. That is [recreated-item-missing-in-mariadb-trial](recreated-item-missing-in-mariadb-trial.md).
A lost insert also explains the old tombstone in the first run's list. That run's topics were not kept, so this is inferred.

## The fix

The same.

## The test

`DebeziumKeysTest.rowTakesAKeyThatWasFreedInTheSameSecond`. The children of `DebeziumTrial` now change in every run.

## The cost

None.
