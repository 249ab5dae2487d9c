# PostgreSQL: one table's trouble stays with that table

## The problem

Any problem of one mapped table stopped its whole source, so a renamed column of prices held up every takedown. Mending it, or any rewrite, made the epoch void, and every table was read again.
The claim that a new column reads only its own table was only half true. Every child table was read again as well, and a new table had all the others read again, because it was not yet in the publication.

## What to do with a broken table's changes

The options were weighed, and only the last was built.

| Option | Trouble |
|---|---|
| Skip them, and count on the snapshot | A snapshot states no `DELETE` and no `INSERT`. Lifted blocks would stand, and ids that were used again would stay deleted. That is [the bug](bugs/altered-child-table-loses-changes.md) that had just been fixed |
| Hold the slot back, and read them once it is mended | The server keeps its log without bound, and the other tables wait for the replay. An owner's old `DELETE` would also come after other groups' newer rows |
| A slot for each table | A transaction would no longer show whole |
| **Keep the table in the stream, with only its id and its key** | Chosen. Its changes become debts, like those of a virtual column, and no query reads it |

If the log cannot name the rows, the changes are skipped after all. A row filter turns an `UPDATE` into a `DELETE`, and a column that is not unique may name the wrong item, so nothing in such a log can be trusted.
A table that is renamed ahead of its mapping pays for that: its deletes used to wait in the slot, and now only withdraw. Following it by its stored oid would mend that.

The price of going on is a gap. A broken owner used to leave searches open and stale, and now closes them until the table has been read again. A source whose tables are all broken still just stops, and so has no gap.
So does one whose ids ignore case, if a table's id is unknown, since the others' spelling depends on it.

## Which tables a new epoch keeps

An epoch is now void only for causes that concern the whole log. For a table's own cause it is *outdated*: its fingerprint is struck out, and so is that table's.
The next epoch keeps each table that the last one had copied, and that is mapped and stored as before. That holds in any phase, so a second migration during a long snapshot costs only its own table and the unfinished one.
Children can be kept because their inherited changes no longer count on a snapshot.

No table is kept if the server has restarted and its log has not been proven the same. That check was missing for a change of the mapping. It was found by reading, and has no test of its own.
