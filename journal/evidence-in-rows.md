# What a table's events show without a login

## The problem

Testers made release 0.6.0 serve taken-down items through real Debezium in seven ways, each under a healthy status. In each the topic held the evidence: a column that the snapshot had,
a second key for one id, a takedown without an item, a delete of an id that nobody had. A comparison with the database finds most of them within minutes, but a source may have no login.
Each case was first seen on the release.

One rule covers them: an event that contradicts what is stored is no update. The checks are in `sources.rows`. None of them changes how a cell is stored.

## A column that vanishes

| Option | Why not, or why |
|---|---|
| Refuse every row that lacks a mapped column | Mapping a new column reads the topic again, so every row from before `ADD COLUMN` would be a dead letter. |
| Refuse it if the stored value has the field | It misses inserts, which are served with an empty generated column. |
| **Remember, for each table, when each column was first seen, and refuse later rows without it** | Chosen. It is one small entry for each table. The stored value counts too, since 0.6.0 remembered nothing. |

## Two rows for one id

| Option | Why not, or why |
|---|---|
| Refuse every key that is not just the id | A serial key beside a unique id is common and right, and so is the key of a partitioned table. |
| Keep a digest of the key in each cell | It changes the stored format, and says nothing about rows stored earlier. A digest also cannot say what is left when one of two rows goes. |
| Keep each row apart, as children are | That is `many: true`, and doubles the writes of tables that are right. |
| **Watch an insert that finds its id living. If no earlier delete comes in 3 s, read the topic to be sure** | Chosen. |

The first draft closed searches once two rows were proven. It is enough to let no event of that source lift a takedown, and to name the source. A false alarm then costs only late pardons.
The events of a hidden item wait in memory while it is watched, and their offsets are not committed. If the insert were staged first, a crash would lose the evidence.

The cost is one read of staging for each batch with inserts or snapshot rows, in tables whose key is not just the id. Such events are no longer lent to other readers, since two readers could each stage one of the rows unseen.

## Ids in another case

Folding all ids would rename the items of every running cluster, and no event says whether its column ignores case. An alias row for each id with a capital would double the owner's writes.
So the rare side pays. A takedown without an item starts a scan for items with the same folded id, and those are withheld. It works for any connector, so PostgreSQL's own uses it for `citext`.

The first version repeated the scan for items that come later, in a tenth of the time. In a large catalog that left such an item served for minutes, unmarked, and it did not cover links at all.
Now the watch follows staging's notices while it has any such takedown, and replies name the source whenever a scan or that following is late.
A ban has no sign that an item has missed it, so the sign is taken from the items: a ban costs a scan only while some link names no parent.

Three other parts would have ended the hold, since it looks like any debt: PostgreSQL's resolver, the sweeps, and the comparison. Each now leaves it. A group of children takes no hold, so it gets an owed child.

## MariaDB's UUIDs

A streamed UUID that begins with a zero byte has two or more readings. The stored ids decide first. For an insert there are none, but a wrong reading has valid version and variant bits only one time in eight,
so seven of eight are decided by the bits alone. With 2 in 256 beginning with a zero byte, 1 insert in 1,024 is left, and is a dead letter. The bits are applied while the event is decoded, so that sweeps see the same id.

## A made-up key

The row could be found by its other columns, in the topic. But Debezium also makes up `false`, the epoch and each column's default, and a wrong match would delete a living item.
A delete has really been lost, so it is a gap. An update of the identity's columns comes as a delete of the made-up key and an insert. That is no gap if the inserted id is living.

## A new item and its takedown

Nothing in a default connector's events marks the end of a transaction.

| Evidence | Delay | Used |
|---|---|---|
| Connect's committed offset | Up to a minute | No |
| A later change in each partition of the takedowns | Without bound, since takedowns are rare | Where it is there |
| A later change in any topic of the connector, and 200 ms without a new record among the takedowns | Two looks, 100 ms apart | Yes |
| The `END` marker of `provide.transaction.metadata` | The same | Yes, and silence then counts only after five minutes |
| One second of silence | Debezium itself pauses for 500 ms between two polls, so less would not do | For the last transaction of a connector without markers |

The takedowns must then also be staged. Their source's committed offsets show that, so the owner's reader needs no word from another node. If they stay behind for 5 s, replies name that source, and the item goes on.

Blocking the owner's reader would have been simpler, but would delay every edit and takedown of the owner by the same time. Only the inserts wait, with their own later events.
Their offsets count as unread, so the source's lag includes them.

The time from a commit until a get shows the item was measured with real Debezium on PostgreSQL, one node, and a table of verdicts beside the items. Each cell has three runs, as median and worst in seconds.
A quiet run has 9 single inserts. A busy one has 12, beside about 100 inserts a second, of which every fifth has a verdict. The three variants ran side by side on four cores.

| | Quiet | Busy |
|---|---|---|
| Release 0.6.0 | 0.45/0.62, 0.51/0.67, 0.28/0.63 | 0.62/0.99, 0.56/1.01, 0.63/0.92 |
| Now | 1.73/2.04, 1.63/1.87, 1.72/2.06 | 1.26/1.52, 1.08/1.34, 1.07/1.57 |
| Now, with transaction metadata | 0.68/0.97, 0.60/0.78, 0.65/0.86 | 0.96/1.38, 0.97/1.50, 1.06/1.21 |

I had guessed a quarter of a second for the busy case. It is half a second, probably because a busy source of takedowns commits its offsets only every 250 ms.

The same looks let a delete wait for the marked end of its transaction, in case an insert of the same item follows. Without markers that wait is unchanged, since a further second of silence would delay every pardon.

## What events do not show

Nothing here helps with a geometry's placeholder, with a hole of one offset that passes for a transaction's marker, or with a key whose type changes while keys come without schemas. Those are left to the comparison with the database.
