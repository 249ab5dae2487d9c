# One reload and one sweep

## The problem

Release 0.4.0 had three sweeps: PostgreSQL's, that of compacted topics, and that of Debezium's truncations. The second kept 32 MiB of hashed ids,
so it would have read a topic of 900 million ids 225 to 450 times. Nothing swept after a repeated Debezium snapshot, so rows that had gone meanwhile stayed served.
An import removed nothing, so nothing could make up for a lost delete. Truncations guessed whether two table names were one table, and two open bugs came from that.

## The design

`Sweep` goes through one group in staging and asks an `Evidence` about each cell: kept, gone, or unsure. It alone knows about tombstones, parents, debts and takedowns.
There are three kinds of evidence: a fence with marks (`Reload`), PostgreSQL's floor version (`LeftBehind`), and a place in a topic (`Truncation`).
The scan fetches only that group's cell, without its large value. Before, every sweep fetched whole rows.

## Where to mark

| Option | For | Against |
|---|---|---|
| Ids in the connector's heap, as before | No writes | 7.2 GB at 8 bytes an id, or hundreds of passes |
| A Bloom filter | About 1.1 GB at 1% | One deleted row in a hundred stays served |
| A side key in each shard | No notice and no new sequence | Splits must move it, and something must remove it |
| **A mark in the cell** (`Change.Seen`) | Survives elections and splits as the row does | Costs as much as a change, and shows in the feed |

Only the last was built; the other figures are arithmetic. A row that the reload writes anyway needs no mark. PostgreSQL's snapshot gives every row a new version,
so it marks nothing. A Debezium snapshot marks only the cells whose place lies before its start, and reads the topic again only if there are any.

`changedAt` would do as the mark, but a split dates every cell that it moves, and the sweep would then keep all of the child's rows and still end the gap.
`Marks.seenAt` exists for that case.

One run, with one node on three cores and two shards, and a million rows of 29 words:

| Import | The node's CPU | Wall |
|---|---|---|
| First load, 1,000,000 rows | 45 s | 18 s |
| 990,000 of them again, unchanged | 15 s | 9 s |
| The same with `--complete`: 990,000 marks, two scans, 10,000 withdrawals | 38 s | 19 s |

So marking and sweeping cost about 23 µs a row, half of a first load.

## When a Debezium snapshot is whole

A fence from before the snapshot's first row was the first idea. It is wrong both ways, since partitions have no order. In a backlog, an old event of
another partition may be staged after the fence, and its vanished row is kept. A later insert may be staged before it, and is withdrawn.
So the fence is taken after every partition is read, and the snapshot's start in each partition comes from the first row's timestamp.

These are nearer to safety than the plain rule, each for a counterexample:

- **A blocking snapshot needs a gap and a yes.** A filtered one has the same markers as a whole one.
- **A snapshot needs a yes if a loss was noticed after it began,** unless the offsets show that it lost nothing. A partition that begins at the snapshot's first surviving row
  looks the same whether retention took old events or the snapshot's own.
- **Rows under another table's name need a yes,** though a truncation takes them unasked. Otherwise an upgraded source with an unlisted shared topic would
  lose the first table's rows at the second table's last marker.
- **A lookup leaves an accepted gap in the owner and in linked groups.** It cannot name an id that only lost events had.
- **A lookup waits `lag_ms` first.** "Not found" from a copy that lags is no evidence.

An initial snapshot that `snapshot.select.statement.overrides` filters cannot be told from a whole one. Only the question about most of the group guards against it.

## What is a gap

A hole in a compacted topic starts a reload after half the tombstones' retention, as before. It is a gap only if the connector had once caught up and was then away for the
whole retention, and for at least 10 s. A first read, a second read from the start, and a transaction's marker open none.
PostgreSQL has a gap only if its slot was lost or moved, or the server was rewound. A changed mapping or a new partition takes a snapshot too, but that is ordinary use.

A gap ends only once the cut has passed the reload. The first version ended it at the last acknowledgement, which reading showed to serve a lost takedown's item for a moment.

## Truncations

A topic has one table unless `tables` lists several. `FormerNames` and `SparedTables` are gone. With a list, rows of an unlisted name need a yes.

`GoneRows` was meant to go too, and stays as `OutdatedLetters`. Simply discarding the letters of gone rows would lose a takedown that is only in a letter,
and leaving them lets a replay bring the row back. It now shares the reload's one pass.

## Not done

The scan goes through the shards one after another, and one consumer reads the topic. Nothing was run at 900 million.
A mark should not need a notice: a side key would spare the search replicas and the backups.
