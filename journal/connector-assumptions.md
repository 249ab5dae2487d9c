# What the connectors assume of their servers and libraries

The connectors had been tested on real servers, with default settings. Here they were read against the other side's source,
by someone who had not written them. Each mismatch has a test that failed before its fix.

## What was opened

| Part | Source |
|---|---|
| PostgreSQL | `logical/proto.c` (row and relation messages), parts of `walsender.c` (keepalives, the timeout, shutdown), `SyncRepGetStandbyPriority` in `syncrep.c`, and "Logical Decoding Concepts" in the manual of 14. These were public copies of several versions; the tests run on 15. |
| JDBC driver 42.7.15 | No sources jar could be had. We read older `V3PGReplicationStream` and `V3ReplicationProtocol`, and then the bytecode of those, `readFromCopy`, `PGStream` and `VisibleBufferedInputStream` in the jar. |
| kafka-clients 4.3.1 | Its sources jar: `ClassicKafkaConsumer`, `FetchCollector`, `Fetch`, `Metadata`, the coordinators, and the invoker of rebalance listeners |
| Debezium 3.2.2 | Its sources jar: which types have a placeholder, and how the old row fills in unchanged values |
| Hardwood 1.0.1 (Parquet) | No sources jar could be had. We read a public copy of `ColumnProjection`, and otherwise tried 13 files from pyarrow, fastparquet and DuckDB. Its decoders were not read. |

## Mismatches

| We assumed | In fact | What happened | Now |
|---|---|---|---|
| A publication or a table that is mended has missed nothing | The log is filtered by the catalog as it was at each change | After `publish = 'insert'` or `SET UNLOGGED` and back, the old slot went on, and those updates were lost until the audit met them. The first was not even reported. | A gap that is seen ends the epoch |
| The connector is only a reader | `*` in `synchronous_standby_names` matches a logical sender too, with no way to opt out | By the source, commits could wait for our feedback, which is seconds apart, and count us as their second copy. The test shows only that `check` was silent. | Refused |
| The driver sends its status every 2 s | Without a `socketTimeout`, it swallows its own read timeout, and sends a status only after a message | An idle stream answers once a heartbeat, so a short `wal_sender_timeout` cut it again and again | The session sets 60 s |
| Any driver option is harmless | With a `socketTimeout`, that timeout does surface, and ends the copy | An idle stream reconnected every 2 s | The replication connection has none |
| A consumer may read its group's offsets to judge them | `committed()` adopts their leader epochs, and metadata with a lower epoch is then ignored | An offset from a replaced topic whose leader had ever changed stalled the source, and every restart read it again. One broker never changes its leader, so no test had seen it. | The admin client reads them |
| A projection takes column names | It takes paths | A Parquet column such as `stats.views` made the file unreadable | All columns are decoded then |
| The reader gives JSON columns as values, and map keys as text | Both come as they are stored | A `json` field got the document as one string; a binary key became `[B@71b1a49c` | Parsed, and decoded |

Reading the first also showed a bug of our own. The pause before sweeping a detached partition did not outlive its epoch,
so a slot that was lost during the pause deleted those items for good, unasked. The doubt now passes from epoch to epoch.

A wrong guess: we expected a stall in mid-message to make the driver lose its place, and built a relay that stalled for 3 s.
It passed. A partial read resets the timeout, and the timeout ends the copy before any byte is misread.

## Sound

| Assumption | Why it holds |
|---|---|
| Row messages | `K`, `O` and `N`, the kinds of value, and the layout of a relation are read as they are written. Dropped and generated columns are left out of both. |
| A slot may go back after a crash | It is saved only at checkpoints. Versions come from the commit's position and an ordinal, so a replay repeats them. |
| No exported snapshot is needed | None is used. Rows are read after the slot's start, and staged only once the stream has passed the read. |
| Only we move the slot | The driver's automatic flush is off. |
| The server can shut down | A sender waits until all that it sent is confirmed, which we never do for other databases' log. But the heartbeat's connection dies first, and that aborts the stream within 5 s. By reading only. |
| Staging is down for longer than the sender's timeout | The server drops us, and the slot replays. |
| `nextOffsets` | It passes aborted and control records, also in a poll without records. |
| An error in `poll` | It is thrown only from an empty fetch, so no records are lost with it. A failure in our rebalance listener is thrown too. |
| Log truncation | It is a kind of `OffsetOutOfRangeException`, so it is reported, and the partition is read again from its start. |
| A commit that fails | It is logged and not retried, which costs a replay. A static member does not leave when it closes. |
| Parquet | Old files with only converted types, half floats, fixed-size and nested lists, the null type, and local times under `--time-zone` |

## Left

- A gap in a publication that opens and closes between two looks, or while the connector is down, is not seen. The audit repairs it.
- Creating a slot has no timeout, since it waits for the user's transactions. If the server's machine vanishes just then, only TCP's keepalive ends the wait.
- A Kafka record that fails its checksum is a gap: see [that bug](bugs/corrupt-kafka-record-stops-source.md).

## Imports and the feed, as a user

One script on three nodes, with a folder of 600,000 rows: gzipped CSV (one file of two members), gzipped JSON Lines in a subfolder, an empty
file and `_SUCCESS`. Nothing needed a fix.

| Step | Result |
|---|---|
| `jobs cancel`, then the same command | It stopped at 204,000 rows, and went on from there |
| `kill -9` of the command, and later of its first gateway | It resumed at 244,000, rode out the node, and counted exactly 600,000 |
| `/v1/feed/records` under writes and deletes: paused over a split from 3 to 6 shards, tailing through one to 9, and again from the older cursor | Each time all 600,000 items ended at their last version, and none went back |
| A cursor in mid-scan of a shard that was then split, without writes | All 600,000 items |

The script's first run found 297 wrong items. It had restarted its own versions, so those writes had rightly lost.
