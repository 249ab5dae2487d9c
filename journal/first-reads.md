# First reads: no item before the rows that can hide it

## The problem

PostgreSQL's snapshot copies the owner's table last, but its stream brought an edited item at once. Four hidden items [were served for over 20 s](bugs/first-copy-serves-hidden-items.md).
Two sources had no order at all, so a catalog's topic could be read before the topic of its takedowns. Only child tables had a hold. It began with their connector, and took an empty topic for an empty table.

## The options (weighed; only the last was built)

| Option | Trouble |
|---|---|
| An edited item owes each uncopied group, as it did its blocks | A parent needs debts of its own over two hops, and an owed first hop does not hide by itself. Kafka cannot be asked for one row |
| Every first read of such a group is a gap | Each new cluster would begin with 503s, and adding a table of takedowns would stop one that release 0.4.0 kept serving |
| The stream waits for the copy | The copy waits for the stream, since a row is written only once the stream has passed its read |
| **A new source of the owner brings no item until those groups have been read** | Chosen. No item is served without its owner's row, so it needs no knowledge of how a group hides, and no rule in staging |

The control group notes which sources have read each group, so the hold outlasts restarts, and the nodes of a spread copy need not know of it.
Kafka's reader does not start. PostgreSQL's stream announces the owner's rows, and their debts are paid afterwards.
If the snapshot's row lands first, the item's owner group shows as pending until then, as after an edit that leaves out a large value.
The price is that an edit in a first load waits for the tables that can hide, and that the owner's topic is read after theirs and no longer beside them. That was not timed.

## Items that are served already

They were served without the new group a moment ago, so holding back new items would protect nothing. A plain table of takedowns takes effect as it is read, while replies name its source.
A child table of blocks promises more, and has a gap. That is now opened before the configuration is stored, and closes nothing until the group exists, so there is no moment between the two.
It is an outage, so a cluster with items refuses the change unless the source states `on_gap`.

A rollback first went round this rule. It gives the group its old id, which was noted as read, so items that had been blocked meanwhile were served. It now takes the same step as `config apply`.

## An empty topic

Debezium fills its topics one after another, and sends nothing for an empty table. A time limit would be wrong for a large table that comes before it.
But the snapshot's very last row is marked `last`, and a streamed change follows the snapshot. So the newest events of all configured topics are looked at, for the connector that has filled the owner's.
If the last table is not mapped and the database is idle, the items wait for its next change.
A table that is added to a running connector has no such witness. For blocks the operator decides. For a plain table items go on, and [replies name the source](late-partitions.md#a-first-read-still-goes-on).

A restored owner has a checkpoint, so it was no witness either, and a restore with an empty topic of blocks stayed closed. A backup now says which topics had been read.

## A late partition

The snapshot's last row was first taken to speak for all partitions, so a takedown in a slower one came after its item. The first read now asks for [the evidence that a sweep does](late-partitions.md).
That costs a first load 10 s, or Connect's next commit, if a partition is quiet. 
A topic whose rows all stall looks empty, and another topic's last row does not speak for it. So with `connect`, each partition must show the snapshot's end itself, or Connect must have committed it.
An offset from before the snapshot that the other topics show does not count. Real PostgreSQL and MySQL connectors commit such an offset even if their last table is empty.
Without `connect`, one more case is decidable: a topic that has shown a first row, and ends amid its table's rows, waits for its last.

## A near miss

The tables that can hide are now copied first. The snapshot's cursor named no table, so one stored under the old order would have skipped the first rows of another. It names its group now.
