# Comparing a Debezium source with its database

## The problem

Release 0.6.0 proved that it had read a topic, and took the topic for the table. Testers kept finding ways in which the two differ with no trace in any event: an aged topic, a dropped table,
a cascade, a session without a log, a skipped offset, a migration. A [list of good settings](list-of-known-settings.md) ends the known ways. Only reading the table ends the others.

## How a row becomes a value

The table's form of a value and Debezium's differ for most types, and depend on six of the connector's settings and on whether it sends schemas.

| Option | Result |
|---|---|
| Read rows as PostgreSQL's own connector does | Not built. docs/reference/types.md lists values that have two spellings, and each would be a false alarm. Ids of bytes would all look missing. |
| Spell each row as Debezium would, and give it to the source's own reader | Chosen. Paths, versions, lives, flags, loose takedowns and children's keys then have one implementation. |

`ComparedTypesTest` holds 46 columns of PostgreSQL and 33 of MySQL against real Debezium, in four sets of modes, by snapshot and by stream. Its first run found three wrong guesses, all about PostgreSQL:
a `numeric` without a scale loses its trailing zeros, a `bit(n)` loses its high zero bytes, and an infinite time has another stand-in in each unit.
Debezium's own snapshot and stream differ for floats, MySQL's JSON and `boolean`, so `Likeness` says for each column what counts as equal.

## When a difference counts

A cell is read, the server passes the stream, the row is read, the stream passes that moment, and the cell is still the same. No event can then lie between the two.

**The server passes the stream** by PostgreSQL's positions, or by GTIDs. The stream's position is the newest event of each partition, or Connect's offset if that is later, since an idle table's last event may be of a former server.
A PostgreSQL primary must also show the newest event's transaction, which it does not while that waits for a synchronous standby.

**The stream passes the server** was first designed by positions, and that cannot work. MySQL's offset names the start of its last transaction, so it never reaches the end of the log.
A file and a position say nothing if Debezium reads another server than the login. And no offset moves for tables that are not captured. So the server's time stands for its position:
an event that was made after the reading follows, in the log, all that the reading saw.

An idle database makes no such event, and a read-only login cannot make one. Heartbeats with a query would, but they change the connector that an old pipeline depends on.
So the server is asked what it has sent (`write_lsn`, or the state of the thread that sends the binary log), and the connector must then be quiet for 5 s. Where the login cannot see that, 30 s of silence count alone.

Silence is no proof. Debezium may have lost its database while its task runs, and MySQL says that it has sent everything once the network has taken it.
The first version left it at that. A test with a paused connection then showed a deleted item served again, and a title going back, when the stream caught up.

| Option | Result |
|---|---|
| After a silence, only withhold and name the source | Not built. An idle database would never end equal, and a first read of one would never end. |
| Date the repair, and let the write rules drop older events | Not built. MariaDB dates a change by its statement's start, so a transaction that was open during the reading would be lost unnoticed. The rules would drop deletes too. |
| Date the repair, and have the connector keep older events from it | Chosen, in `LateEvents`. Each such event names the source and starts a comparison, which brings the open transaction's row. An item's delete goes through. |

A lock keeps such a repair from coming between the look at an event's cell and its write. It covers the connector's own node, and not a reader on another node to which it has lent a partition in that very moment.

## The repair

| Option | Result |
|---|---|
| Withhold the item, and wait for an event | A run never ends equal, since no event will come. |
| Write the row as a snapshot's, at the server's position | Not built. Across partitions only the time orders such a row, which drops the open transaction above. As a change at that position, the same transaction looks like a log that has started again, and closes searches. |
| Correct the cell just above its last event | Chosen. It needs no new write rule. Copies of old events lose by the cell's place in the log, and any new event wins. |

A missing row is a withdrawal. No share of missing rows needs a yes, as it does for a snapshot, because a table cannot be partial, and the next comparison undoes a mistake.

A takedown or a delete that only the table contradicts stands. The table may be a restored or a wrong one, and to reveal cannot be undone. Each is a dead letter whose position holds the cell's version, and `sources resume` approves just those that exist.

A cell that the connector holds for a waiting change was first left alone. A random run then ended with an item hidden for good: its node was killed during such a hold, and the broker dropped the change.
So a hold that outlasts the wait for the stream is now a difference like any other.

## Finding rows that are gone

To ask the table for each of staging's ids needs the inverse of every spelling, and random reads. Instead the pass keeps a hash of each id that it meets, in a mapped file, and then scans staging's marks.
A Bloom filter would have been smaller, but misses a delete now and then. A cell from before the pass whose id was not met has no row, unless the stream brings an event for it.

A filter on the values of `hide_when` would make the frequent pass cheaper, but finds no deleted row, and cannot express a link, a time or a derivation's input. So that pass reads all ids, and the source is named if it is late.

## What it replaces

With `database`, no snapshot, compacted topic or lookup is swept, no first read is inferred from a topic's head, and none of their questions is asked. That code stays for sources without a login.


## Measurements

`ComparisonTimingTest` had 10 million rows in PostgreSQL 15, one node, and 5,000 skewed changes a second through real Debezium. The machine's 32 cores were shared, at a load average of 45 to 160. Each figure is of one run, and the two designs were not alternated.

| Step | Result |
|---|---|
| Ids and hiding fields, with a random read of staging for each row | 214 s at a load of about 100. Staging's workers took two cores, and the node's loop two thirds of one. The source would always have been overdue. |
| The same, ticked off in one scan of staging | 69 s and 66 s at a load of about 60, and 123 s beside a pass over all fields. The database ran 2,083 queries, for 6 s. |
| All fields, which still reads each row at random | 10 to 17 s for each million rows, and 150 s in all |
| Loading 8.9 million missing rows, with the first design | 18.6 minutes. One thread examines and writes them. |
| False differences | None, in three whole passes over ids and one over all fields with the second design, and one over ids with the first |

The second run's table was filled by an import after 770,000 rows, to save time. Its shard was split twice meanwhile. Each split then restarted the pass, and so the source was named as overdue for 45 s.
A pass now goes on through a split, which was not timed again.

At this rate the ids of 900 million rows take about 100 minutes on one node, so such a source needs `compare_hiding_seconds` of five hours. To keep five minutes there, each shard would have to digest its own ids, and the table be read in parallel ranges.
