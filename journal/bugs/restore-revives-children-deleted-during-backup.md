# restore-revives-children-deleted-during-backup

Status: fixed
Rank: 1

A restore brought back the children that Debezium had deleted while the backup ran.

## Who found it, and how it showed

A tester, a model that wrote none of the code, on release 0.5.0. Of 20,000 videos whose required licences were all deleted, up to 202 were served after a restore.

## The cause

A backup takes each shard at another moment. It could hold an item's list from before a delete, and the child's own row from after it had forgotten that item. The delete, read again, then named no item.

## The fix

Before a restored source reads, `StrayCopies` compares each listed child with its own row, and removes those that have left. That works for backups of 0.5.0 too. It also runs once beside the source after an upgrade, which mends a cluster that 0.5.0 restored.

Letting an own row keep its former items for good would have mended no existing backup, and would grow with each move.

## The test

`DebeziumChildrenTest.listThatIsOlderThanItsChildrensOwnRowsLosesThoseThatLeft`.

## The cost

A restore reads every list and every child's own row once more before it opens. That was not timed.
