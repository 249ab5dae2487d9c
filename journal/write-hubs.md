# Write hubs, and what is left of a change's cost on a fleet

## The problem

On 48 machines at 40,000 changes a second, a change cost 622 µs. The fleet sent 16,000 messages a second:

| Messages a second | Before | By arithmetic, now |
|---|---|---|
| Writes: 200 batches, each to 16 leaders | 6,200 | 1,800 |
| Releases, and the probes' reads of the cut | 3,600 | 2,700 |
| Raft | 2,600 | The same |
| Generations | 1,900 | The same |
| The probes' searches, and control | 1,700 | The same |

A request held 12 changes, and each also woke a worker to read their rows. Joining requests at a gateway does nothing here, since a gateway sees four batches a second.

## The bound

An idle machine spends 6% of a core on its own agents, which is 72 µs a change. Flat out, with warm caches, the nodes need about 45 µs. The rest is the price of 33 rounds a second on
cores that sleep between them: a follower's loop spends 26 µs on a change, and about 3 when it is kept busy. Its profile is flat, with no method above 2%.

## Options

| Option | Why not, or why |
|---|---|
| A hub for each six gateways, as searches have | Eight hubs would each still write to 16 leaders in every tick: 6,400 messages |
| One hub for the cluster | The fewest messages, but all bytes pass one machine |
| **A hub for each eight shards** | Its load does not grow with the fleet, and a leader has one sender. Chosen |
| A hub that gathers, and then the leader's tick | Two waits. The hub keeps the tick, and the leader commits when its requests are in |
| A tick of 80 ms | It would save perhaps 60 µs, and add 40 ms to a p99 that is at its goal. Not built |
| Sending only the changed cells in a generation | A replica writes its amendment from the record alone, and would have to read the old one. Not built |
| Zeroing the log ahead, so that an fsync needs no commit of the file system's journal | The journal's thread was not among the machines' costs. Not built |

A hub is a follower, since leaders are busier. Large, awaited and unrepeatable writes go straight to the leader, which then lets ordinary ones ride with the hub's next.
A gateway that gives a hub up sends the same requests itself, so a line may answer `duplicate`, as after any failover.

## Measured

Four nodes with eight shards on six shared cores of a busy machine, 5,000 changes a second, three alternated runs of 20 s. The later build is `b51499a`. On loopback a message is cheap, so
only the counts say much.

| | `e48828a` | With hubs |
|---|---|---|
| Messages for writes, a second | 1,835; 1,987; 1,937 | 584; 595; 613 |
| For the cut | 919; 1,036; 1,040 | 745; 737; 756 |
| All messages | 4,324; 4,497; 4,466 | 2,845; 2,833; 2,888 |
| Acknowledgement, median, ms | 52; 46; 49 | 57; 46; 41 |
| The nodes' CPU a change, µs | 662; 630; 652 | 637; 634; 613 |

On 24 machines with eight shards, at 20,000 changes a second, one run each. The later build also has the two changes below and a cheaper index, and the earlier was building a further copy, which cost about 30 µs.

| | `e48828a` | Later |
|---|---|---|
| Messages for writes, a second | 2,990 | 1,134 |
| For the cut's keepers | 1,949 | 1,255 |
| The nodes' CPU a change, µs | 354 | 252 |
| The machines' | 555 | **429**, against a must of 300 |
| Acknowledgement, median; freshness p99, ms | 70; 232 | 61; 196 |

The simulator's random clusters seldom have four shards, so 160 seeds were also run with every small write sent through a hub. All kept every promise.

## Releases

A release went to all three keepers, and was done with two answers. It now asks the two that answered first last time, and the third after 20 ms. The price is that one keeper is always behind,
so a read on a busy cluster needs all three answers or a write-back. It mostly did before, because some release was always on its way.

## Compression that was thrown away

Compressing cold tables took 4 of 25 busy cores after a load. A busy shard writes back about every six minutes, and after eight of those a compaction rewrites its tables plain. So the
73 s of CPU that a shard's compression takes bought less than an hour. A busy store now stays plain while the disk has room for three times as much, and a quiet one is compressed as
[before](packed-records.md#staging). The price: **under steady writes on a roomy disk, staging takes 1.4 KB an item, not 0.9.** Flushes and compactions together were 1% of a core on
24 machines, so nothing else in RocksDB's options was changed. They come in bursts, though. In 40 s after a flood on 48 machines, compactions took 2.4 of 20 busy cores, and a change cost 500 µs.
A higher trigger for level 0 is the thing to try.
