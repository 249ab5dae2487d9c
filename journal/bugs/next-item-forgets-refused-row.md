# next-item-forgets-refused-row

Status: fixed
Rank: 2

If a row of PostgreSQL is a dead letter, and its id is deleted and created again over HTTP, the new item's group is absent and not pending.

## Who found it, and how it showed

`ErasureOfEverythingTest` failed in 3 of 17 runs, because five living items came to owe that group between two reads.

## The cause

A delete leaves only a floor of such a group, and the tombstone drops its later changes. `ReusedIds` reads the rows again, but only when the connector itself creates the item.
So it hit every row, refused or not, if the owner had another writer. On a real node, a sound row and a refused one both came back only with the background audit.
The bug's case had given no verdict because its source named no `user`.

## The fix

In the step that starts the new item, `TableRows` makes it owe each such group that has a floor or a refused version. The connector pays that debt as any other.
The debt lies between the floor and any later change of the log. A harmless value that the tombstone has kept is read again too, since erasure may have cut it.

## The test

`TableRowsTest` and `PostgresItemsTest.anotherWritersNextItemGetsTheRowsThatTheTableStillHas`, which fail without the fix.

## The cost

The group is pending until the row is read, which hides the new item if the group can hide it. If the row is gone, the group is then empty and not absent.
The connector looks for such debts twice a second for each shard and table, in place of every ten seconds.
By reading, two cases are still left to the audit: a refused row of a table that names its `life`, and a row whose delete is in the log and does not yet show to queries when it is read.
