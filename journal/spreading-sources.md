# One source, read by several nodes

## The problem

Each source was one thread on one node. A snapshot of 900 million rows would have taken over four hours for each table, Debezium's default events stopped at 35,000 a second,
and 800 partitions gave a third of what 0.3.0 read.

## Who knows of the parts

| Option | Verdict |
|---|---|
| The planner assigns parts, each with its own checkpoint | Not built. Truncations, a snapshot's ends, epochs, gaps and the watermark all span partitions, and each would have needed a protocol between nodes. A quiet source would pay for that always. |
| The connector stays one, and sends *errands* of a second or two | Chosen. The checkpoint, the lag and every rule stay where they were. An errand that fails is read again, as after any crash. |

An errand's runner asks its sender twice a second whether it is still wanted, and a sender whose call has failed waits three seconds before it reads the part again.
So a runner that is cut off writes no longer than a connector that has been replaced.

**Kafka.** A runner stages only plain events, and gives a partition back at any other. The price is that a topic full of placeholders, or a compacted one with holes, does not spread.
Lending begins at a backlog of 100,000 events, so ordinary traffic never meets it.

**PostgreSQL.** No exported snapshot is needed, and so no long transaction holds back vacuum. The rule that a page is staged only once the stream has passed its reading works from any node, which asks the connector to wait for it.
Ranges are cut by counting along the id's index, so they are even for any type and spread of ids, and the stored cursor keeps its format.

## What each change gained

`bench-sources --connectors`, where staging is a delay of 10 ms. One run each, with the server on the same cores, on a machine with a load of 50 to 120 on 32 cores.
That machine gave the old code half of the 35,000 that a quiet one gave, so trust the ratios more than the rates. All readers were in one process.

| Change | Measured on | Before | After |
|---|---|---|---|
| Each schema is parsed once, with smaller savings in `Envelope`, larger polls and fetches of 4 MB | Debezium, 4.3 KB an event, one partition, one thread | 17,100 a second, 55 µs | 37,900, 32 µs |
| A poll's events are decoded side by side | The same, on 3 cores; on 8 | 37,900 | 47,600; 53,200 |
| Partitions are lent | The same in 12 partitions, 4 readers, load 120 | 53,200 | 77,000 |
| 500 events a poll in place of 16 | Small events, 800 partitions, one thread | 60,800 | 149,300 |
| Ranges, and a page is read while the last waits for the stream | A snapshot, 4 readers on 8 cores | 54,400, 10.0 µs | 221,400, 8.2 µs |

- Parsing took 40% of an event's time, and most of what it parsed was the schema. Events now also share their schema in memory, so a batch holds four times as many.
- At 800 partitions, 40% of the time went to the client's walk over all partitions in each poll. 0.4.0 had set 16 events a poll, because each may unpack to a megabyte.
  The deserializer now counts bytes, and a source that passes 16 MB in a poll goes back to 16.
- One partition is still bound by its one thread, which fetches, waits for the decoders and then fills batches. Fetching during the decoding is the next step.

Later, at a load of about 42 and on 12 cores, one run each gave 95,700 of Debezium's events a second from one partition, 232,800 from twelve, and 279,900 rows of a snapshot.
The old code was not run again then. No run had real staging behind these rates, or several machines.

## With real nodes

The timer above acknowledged each batch after 10 ms and kept nothing. It now starts real nodes, waits until every row is searchable, counts them, and compares 20,000 with the source.
The first such runs were on a quiet machine of 32 cores, with cold nodes of two cores, a profiler attached, and every search copy indexing for itself.

| Rows a second; without the first third; the nodes' CPU for a row | 3 nodes | 12 nodes |
|---|---|---|
| A snapshot of 2 and 5 million rows | 31,500; 43,400; 180 µs | 83,600; 111,100; 224 µs |
| Debezium with schemas in 24 partitions, 1.5 and 3.5 million | 25,200; 35,300; 219 µs | 63,300; 76,700; 280 µs |
| Small events in 800 partitions, 3 million | 108,600; 148,900; 50 µs | The run's time ended first |

The wrong guess was that the connector is the limit. Those rates keep 74 to 95% of the nodes' cores busy, and most of that is staging, indexing and compiling.
In a profile of one node, which keeps one copy, reading a snapshot took 16% of the CPU, or 11 µs a row. Debezium's events took 24%, or 28 µs. The compiler took 29%.
With three copies a connector that cost nothing would gain 6 to 15%, so it was left as it is.

A second round at `f3b7dd4e` had nodes of three cores, no profiler, and a first load that one copy indexes for the others. These three were not timed apart.

| The same figures | 3 nodes | 9 nodes |
|---|---|---|
| A snapshot of 1.5 and 4 million rows | 61,000; 101,900; 132 µs | 129,100; 191,000; 135 µs |
| Debezium, 1 and 3.5 million | 35,400; 43,800; 223 µs | 82,300; 95,700; 237 µs |
| 800 partitions, 3 and 5 million | 115,000; 152,000; 63 µs | 259,000; 332,000; 68 µs |

At 135 µs a row, a snapshot's must of 250,000 a second needs 34 busy cores, which that machine does not have.

A third look, at `718ead01`, was one run of 2 million rows on three unpinned nodes with a profiler, at a load of about 60: 58,800 a second, and 116 µs a row.
In its second half the connector took 13% of all nodes' CPU, the workers that index and pack 33%, the compilers 21%, the loops 16% and the collector 9%.
The largest waste in the connector was `Batch.mustFollow`, at 2%. Nothing there comes near the missing factor of two, so nothing was changed.

## Freshness through the connectors

`bench-sources --rate 4444 --queries 300 --items 20000`, on three nodes of three cores, for 40 to 45 seconds. Both runs ended with the index equal to the sources.

| p99 from the source until searchable | At a load of 85, falling to 46 | At a load of 100 to 140 |
|---|---|---|
| An `UPDATE` in PostgreSQL | 96 ms | 3,436 ms |
| A takedown through Kafka and its lookup | 134 ms | 1,722 ms |
| A file, of about 40 | 252 ms | 4,898 ms |

## What failed

- Nothing was lent at first while a backlog held a snapshot's end. The lender waited for "deletes without an id", whose flag was raised by every chore, and the chore waited for the backlog. The flag now has its own counter.
- Reading a page ahead from a table's very first page made a snapshot read on while staging took nothing. The first page now goes alone.

## A new column

A new epoch keeps each table whose mapping, file and catalog rows are as the last epoch left them, if that epoch had ended its sweep and its slot was copied.
Such a table keeps its old floor, so no sweep takes its rows for gone. The commits between the two epochs used to be read leniently, since the snapshot made up for them.
For a kept table they are read as strictly as live ones: a truncation or another name gives the epoch up, and everything is read again.

Starting the table again within the same epoch was not built. Changes past the slot's position would have come again at the same version with another content.

## Not done: a broken mapping still stops its whole source

Dropping the table from the stream would lose its deletes, and would serve new items without their verdicts. Keeping it in the stream with only its ids is safe, but makes each item that changes pending,
so a dropped column of the owner would empty the index of its busiest items. A second slot that waits for the broken table is probably the right design.
