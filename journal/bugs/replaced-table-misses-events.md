# replaced-table-misses-events

Status: fixed
Rank: 2

When a table was replaced, the DELETEs and INSERTs that the slot still held for the old one were thrown away.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

A deleted item was only withdrawn, so its id's next item had its values. The new test also showed the reverse on 0.3.0: emptying the old table just
after a swap deleted the live items.

## The cause

Changes were matched to a table by its present oid alone.

## The fix

An inherited change counts if its table had the mapped name at the time, or was its epoch's table. A live change whose name and oid disagree ends the
epoch, and the next inherits it.

## The test

`PostgresUpkeepTest.statementsOnATableCountWhileItHasTheMappedName` and `tableThatIsSwappedUnderTheStreamIsFollowedFromThatCommit`.

## The cost

Renaming a mapped table can cost a snapshot. An epoch's record holds its tables' oids.
