# Each table's own progress, and children that end equal to the join

## The problem

Testers, who were models, showed that a table of ten rows could [keep searches closed](bugs/truncations-keep-cluster-closed.md) or [a copy from ending](bugs/snapshot-starts-over-for-ever.md),
and that children's deletes were [lost](bugs/refused-children-lose-their-deletes.md) or [invented](bugs/keyless-child-lifts-standing-block.md).

## Nothing that happens to one table sets another back

An epoch had one cursor and one phase, as commit 9b907c4a shows. It now stores, for each table, where its copy was interrupted, its last whole pass of a sweep, and the pass under way.

- A pass keeps the floor with which it began. So it ends however often the table is truncated, and even outlasts a new copy of its table.
- A gap ends with the first pass of its own table. An epoch that may have missed changes inherits no progress, so that pass began after the loss.
- The table with the lowest floor is swept first. Otherwise one that starts epoch after epoch would take every turn.
- An operator's yes is a pass at the floor that she was asked about. It can lift no takedown that a later truncation took.

The phase stays, as the sum of the tables, because release 0.5.0 reads it. That release drops the new fields, which costs only a copy or a sweep.

Two things remain shared. Sweeps begin once all tables are copied, and tables are copied one after another.

## The log may be read again from any earlier point

| The newer of the two | Cause | What makes it right |
|---|---|---|
| A child's own row, with its former items | A crash | It [keeps them](bugs/moved-child-stays-with-former-item.md) until the commit that wrote it is staged |
| The own row, without them | A backup | The restore [compares the lists with the own rows](bugs/restore-revives-children-deleted-during-backup.md) |
| The item's list | A backup | The events come again, and lose to the list's versions |

## Only the log states a delete

A removal is staged even when the rest of its change becomes a debt, and from `upgrade finish` on no payment has the extent `ALL`.
That first [served a banned item](bugs/keyless-childs-update-lifts-parents-ban.md), since the owed list had lost its link. Such a list now hides its item.
Marking the debts that stand for deletes was rejected, because a later debt replaces an earlier one, and the mark with it.

## The random workload

`RandomChildTables` has twelve child tables: keys of five types, a key with the item's id, a unique index, partitions, generated columns, blocks, and no key at all.
Their rows move, change their keys, come in bursts and savepoints, have long values, and are truncated. Two tests compare the lists with SQL, order included, with the audit off. Both resume a source that asks about blocks.

| Test | Staging | Faults |
|---|---|---|
| `PostgresRandomChildrenTest` | In memory, with the real rules | Two each of backlogs, rewrites, lost slots, failovers, and restores of rows that were taken at four moments. After them the connector is cut off at each of its first 48 writes, of which only a part lands |
| `ChildrenFaultsTest` | A real node with four shards | Kills, a failover that loses commits, and `freshet restore` of a backup that was taken under load |

The seed fixes the faults and the line of statements, but not how many of those run before a fault strikes. `-Dseed=N -Dseeds=M` runs more of the first test.
It found [one bug](bugs/moved-child-takes-truncated-childs-value.md). Its first version failed by a mistake of its own: rows without a key had long values that differed only at their ends, and those have no order.

## Leads that were no bugs

| Lead | Why not |
|---|---|
| Debezium's withheld children, times of `serve`, or a verdict behind a link might lift a ban while a list is owed | By reading: a withheld child is owed like any other, `leadsToAVerdict` counts `serve` and both hops, and no group can be derived from a linked one |
| A partition that is a foreign table might pass as logged | `sources check` names it (`PostgresChildrenTest.checkNamesAPartitionWhoseRowsAreInNoLog`) |
| [ICU's ids](bugs/icu-citext-audit-withdraws-live-items.md) and [hot rows](bugs/hot-toast-row-stays-pending.md) read as still open | Their tests pass. What each file says remains was not changed |

## Lists that release 0.5.0 left wrong

Each of these was made once on a real node of 0.5.0, with the background audit off, and the node was then upgraded. The upgrade alone mended none.

| What was wrong | What mended it |
|---|---|
| Tables' lists with uuid keys, decimal keys or no key were out of order | `freshet audit --sources` |
| A moved child had a truncated one's value, and a sweep had emptied a list that was too long | The same |
| Blocks were on their former items | The same, and then `sources resume`. The first such block starts a snapshot, which cuts the audit short |
| A list that HTTP wrote was out of order | Sending its line again |

The crash that leaves a block behind did not come about in 20 kills on crowded cores, so the blocks were moved while the table was hidden from its publication. Debezium's lists were not tried.
