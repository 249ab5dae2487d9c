# PostgreSQL: knowing that the log told the whole story

Release 0.2.0 could be stale for good while status said healthy, and deleted live items for good. Scripts against real
servers showed each fault. Unless a number is given, the options were weighed and only the chosen one was built.

## A disk that was put back

Such a server has the same identity, timeline and slot. 0.2.0 compared positions, which fails once the new history has
grown past the old one: 1,987 of 2,000 undone edits stayed in the index.

| Option | Trouble |
|---|---|
| A snapshot whenever the slot is behind what was acknowledged | A slot is saved only at checkpoints, so any crash does that too |
| A snapshot at every restart of the server | Right, but hours of work for a minor upgrade |
| A marker in a table | Needs a table, and rights to write it |
| **Remember the last commit read, with its time, and expect it again** | Chosen |

A slot that is behind sends that commit again, or the log is another. Nothing is acknowledged until it has come, so a slot
that is *past* it is proof as well. The record is saved every 3 s, and exactly when a session ends. That leaves one hole: the
node dies, and the disk goes back to a moment within those 3 s. So an inexact record and a restarted server together cost a snapshot.
The exact record also shows a slot that another program has advanced.

## An epoch inherits its slot

More causes of a snapshot made its price matter. A new slot waits for every open transaction on the server, and nothing flowed
for 45 s behind one in another database. Worse, the statements between the two slots were lost. With rule 3 that is no longer
harmless: a missed INSERT leaves a tombstone standing over a live row.

| Option | Trouble |
|---|---|
| Read the old slot while the new one is made | Two readers with two mappings |
| Keep the slot and the epoch, and move only the snapshot's version | No good after a fork, where positions are used again |
| Keep the slot under a new epoch | The slot's name is what fences off an old reader |
| **`pg_copy_logical_replication_slot`** | Chosen. It does not wait, and keeps the fence |

The commits that the copy still holds must keep their old epoch's number. Under the new one, a replay would put old values above
new ones, and a replayed DELETE would end an item that was created again. They get a further part, so that a new mapping does not
conflict with the old one's value. One that lacks a column becomes a debt. A slot cannot pass a moment at which its publication did not
exist (before PostgreSQL 18), so that error drops it. The snapshot itself now waits only for transactions that hold a write lock on its table.

## Changes that are undone between two looks

Polling the publication's options missed a gap of a second. Its catalog row's `xmin` changes with every `ALTER`, so that is in the
fingerprint now, with the like for partitions and schemas. Enum labels are in it too. That is blunt: `ADD VALUE` costs a needless snapshot.
Ignoring new labels would miss one that is added, used and renamed between two looks, as a migration may do.

## TRUNCATE and large transactions

A truncation is a floor: after its commit, whatever is below its version is withdrawn by the ordinary sweep. It needs no snapshot, and rows
that the same transaction put back are never hidden. The guard against large sweeps went, since a withdrawal can be undone. The pause
stays for one thing, a takedown whose row is gone, because nothing inferred may lift it and something must be able to.

Deletes wait for their commit. Past 20,000 they used to become debts, which hid nine items in ten during a reload, and emptied groups that
hide. An on-disk map from id to delete would work, but staging already is one: the deletes are appended to a file, and at the commit
those whose item has a higher version are dropped. Reloading 1,000,000 rows on one node then hid none, and was whole after 14 s,
against 8 s for an UPDATE of them all (one run, on a busy machine).

## Equal in PostgreSQL

The clean way is a keyword field that ignores case. But the configuration is checked without the database, and the default has to be right.
So the connector stages such keywords in lower case, and spells a value as `hide_when` does if the two are equal. The first plan ended there. It would
have made `not region = "DE"` match everything, where 0.2.0 was right for users who spell consistently. So the connector records its folded
fields in the control group, and gateways fold filters. Folding every id was dropped for a like reason: another source's takedown of `ShopOne` would
have missed `shopone`. Ids are folded only where the source's own tables meet.

On PostgreSQL 18 the harm came from our advice of `REPLICA IDENTITY FULL` for parents. Publishing stored columns cures half of it; virtual ones
cannot be published at all. The advice existed only because parents' rows were never read again, so now they are, and it is gone.

## Healthy

States said what a connector was doing, not whether it was current. Now it must prove that: it notes the end of its source's log every second, and is
current as of the newest note that staging has passed. A stall of any cause ages the proof. The time of the last event would not do, since an idle
source and a stuck one look alike. Nor would a Kafka consumer's own lag, which is as old as its last fetch.
