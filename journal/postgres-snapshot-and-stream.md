# PostgreSQL: a snapshot beside the stream, with exact versions

## The problem

A table must be copied while its edits are served at once, the copy must resume after a crash, and no
query may see a value go backwards or stand under the wrong version.

## Debezium or the driver (weighed; only the second was built)

Debezium's embedded engine would bring Kafka Connect's runtime into a node that should idle under
300 MB, and its initial snapshot comes before the stream, not beside it. What it would have saved is the
reader of `pgoutput`, about 140 lines. The hard parts below are about our versions, and would have
been ours either way.

## The snapshot (weighed; only the last was built)

| Option | Trouble |
|---|---|
| The slot's exported snapshot, in one transaction | Exact, but it dies with its connection, so a crash starts over. As paced bulk work it would also hold back vacuum for hours. |
| Short queries, each row at the slot's start version | A row read at t3 is served, then the stream replays t1 and t2 over it. The versions rise while the value goes backwards. |
| Low and high watermarks, dropping rows that the stream touched between them | Needs the stream to look into each chunk, and a dropped row loses the TOAST value that the event lacks. |
| **Short queries at the start version, written once the stream has passed the read** | Chosen. |

Staging already does the hard half. Once the stream is past the read, any row that changed since the
slot began has a higher version there, so a snapshot row is either exact or loses. The watermark is
`pg_logical_emit_message`, which needs no table, and doubles as the heartbeat of an idle slot.

## Unchanged TOAST values

An update leaves out a large value that it did not change, and `Amend` keeps the stored one. That is
wrong in more cases than the obvious one, where the snapshot's row has not landed:

- the primary key changed, so the stored row is another item's;
- the slot was lost, so the stored value may be from before the gap;
- the change before it was a dead letter, or was throttled and is yet to be sent again.

Reading the row on the spot gives a value from the future. Holding the event in memory until a
watermark is unbounded inside one huge transaction. So the connector announces the version, and the
ordinary resolver pays the debt by reading the row and waiting for the watermark. That is durable and
bounded. It costs a moment of "pending", and a row that is updated faster than one read could stay so.

The same debts solve "delete everything and insert it again" in one transaction, where deletes must
wait for the commit but cannot all be held: past 20,000 they become debts, and the table decides.

The primary can be behind its own log. A commit that waits for a synchronous standby has been streamed,
yet no query sees it, so the read would store the old row under the new version for good. Such a
version carries its transaction's id, and is not paid while `pg_locks` shows that id.

## A bug found by reading, after the tests had passed

Epochs began at 1. A user who first imports a catalog at version 20260301 and then adds the connector
would have had every change answered `superseded`, for ever and in silence. The connector now notices
losing to a version above its epoch, and starts a higher one. The same thought removed a shortcut that
trusted stored values during the very first snapshot.

## Do the tests notice?

Nearly all passed at the first run, which proves little. So four safeguards were taken out at once: the
snapshot's wait for the watermark, the check of `pg_locks`, the distrust of stored values during a
snapshot, and the heartbeat. Exactly the four tests meant for them failed, of 31.

## Speed

`bench-sources --connectors 500000`: catalog rows, with staging replaced by a 10 ms delay, and the
server and the connector sharing 4 cores of a busy machine. Two runs:

| | Changes a second | Connector's CPU for each |
|---|---|---|
| Snapshot | 52,500 and 50,700 | 18 to 19 µs |
| Log, one row to a transaction | 87,400 and 71,800 | 8 to 9 µs |
| Log, 1,000 rows to a transaction | 86,100 and 78,100 | 7 to 8 µs |

The target was 20,000, so only one batch is ever in flight, which is also what keeps an `Amend` from
overtaking its base.

End to end (`bench-sources`: 3 nodes of 2 cores, 20,000 items, 4,444 changes a second through all 12
real sources, 600 probes of each kind), in milliseconds until a search shows it:

| Run | `UPDATE`: p50, p99, max | Takedown through Kafka: p50, p99, max |
|---|---|---|
| First, seed 1 | 49, 181, 357 | 49, 308, 509 |
| At commit 2eab833, seed 20417 | 44, 133, 188 | 45, 146, 201 |

## What the log does not say

A second reading of the connector against PostgreSQL's behaviour found tables that were accepted, and then
served wrongly. Each now has a test on a real server.

| Case | Trouble | Now |
|---|---|---|
| A partition is attached, detached, dropped or truncated | No event names the root table | The partitions' files are part of the epoch's fingerprint. The sweep asks before it removes any row, since a truncated partition may be about to be loaded again. |
| Inheritance | The snapshot reads the children, and the stream ignores them | Refused |
| A deferrable unique id | Two rows that swap ids read as a final delete of one | Refused |
| A partition without a replica identity | Publishing it breaks the user's own updates | Refused, with the fix |
| `extra_float_digits` below 1, or nodes in different time zones | The same row has different text | Each connection sets both |

The fingerprint is blunt: a new empty partition, or a `VACUUM FULL` of one, costs a snapshot. The id must be
unique by itself, so only tables partitioned by id are concerned, and those seldom change their partitions.
