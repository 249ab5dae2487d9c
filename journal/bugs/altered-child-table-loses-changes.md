# altered-child-table-loses-changes

Status: fixed
Rank: 1

After `ALTER COLUMN TYPE` on a child table under load, its changes from around that moment are missing until the new snapshot has ended, and a deleted block then stays.

## Who found it, and how it showed

A model that wrote none of the code, before 0.5.0 was released, on three nodes under a mixed load. In four of four runs on a table of offers, transactions were torn and deleted children were served for 13 to 17 s, briefly with no `stale_sources`.
In two of two runs on a table of blocks, deleted blocks stayed, and the source paused, saying that they had gone without a `DELETE`. One run served a blocked video for 0.7 s.
The statements rewrote the table while random transactions changed several tables: `alter table offers alter price type bigint using price+0`, and `alter table blocks alter region type varchar(20) using region||''`.

## The cause

A change of type starts a new epoch, which inherits the commits that the last one had not staged. Those from before the `ALTER` have the old types.
The reader dropped each inherited change of a child table that was not exactly as mapped, because "the snapshot makes up for it". It staged the same transaction's rows of other tables, though.
So the transaction was torn, and a new block was not in force, until the snapshot came. A snapshot cannot make up for a `DELETE` of a block at all, because nothing inferred lifts a takedown.
It needs commits that are not yet staged when the table is altered, which is why a small, idle case passed. A table that was replaced, or got a full replica identity, lost changes in the same way.

A wrong guess was that the rewrite is not MVCC-safe. Only `Lookahead` reads under an older snapshot, and it ignores missing rows.

## The fix

Children now follow the rule of all other tables: no inherited change is left to the snapshot, and what the log does not tell is owed.
A key's text names its child whatever its type, so a `DELETE` counts. A child with a value of another type is pending until it has been read, which hides its item if the group can hide.
If the log lacks the key, all children of the items that it names are read again.

A change that names neither a known key nor an item is still left to the sweep. That takes a new primary key, or a replica identity that stops holding the item's id. The source is stale meanwhile. Such a block stood until [a later fix](block-deleted-during-change-of-keys-stands.md).

Another model read the fix and found a hole, which a test confirmed. An id that goes from `char(8)` to `text` is still padded in the log, and so named another item, in any kind of table. It now loses its padding as the column's values do.

`PostgresAlterTest` holds the snapshot back, and also runs random transactions through rewrites. Seven of its first eight cases failed before the fix; the eighth alters a table that has one row for each item.
`NormalisedSchemaTest` rewrites every kind of table on three nodes.

## A second cause of torn transactions

That test then failed once on a busy machine: a video had no parts. The stream writes children's own rows ahead of their items.
A reading that pays a debt leaves out each child whose own row says that it has gone. So it could show a `DELETE` before the rest of its transaction, after any debt of a child table.
The answer now waits until the stream has passed the own rows that it went by. `PostgresAlterTest` forces that order.
