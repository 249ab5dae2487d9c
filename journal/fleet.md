# What grows with the fleet

## The question

Nothing should cost each node work in proportion to the whole fleet. The simulator can run 1,000
real nodes and count every message, so that came first.

## In the simulator

`bin/freshet simulate --scenario fleet --nodes N`, seed 1: one shard a node, three zones, every role
everywhere. Rates count what a node sends and receives. The 1,000-node run is of an earlier build,
before linked groups were in the traffic. Every check held in each run.

| Nodes | 100 | 300 | 1,000 |
|---|---|---|---|
| From the first start until every group is whole; nodes start within 1 s | 2.2 s | 2.4 s | 2.4 s |
| Idle messages a second, mean node | 110 | 80 | 97 |
| Idle peers, mean node | 6.5 | 4.0 | 6.7 |
| Idle control messages a second, on the leader | 792 | 1,993 | 1,998 |
| Peers of the control leader | 99 | 299 | 999 |
| Bulletins that the leader sends in the mass start | 3 MB | 30 MB | 335 MB |
| Cut messages a second under a fixed light load, mean node | 69 | 49 | 54 |
| The same, busiest node | 367 | 344 | 424 |
| From losing a third of the nodes until every copy is back; 20 s of it is the wait before replacing | 21.2 s | 21.2 s | 21.2 s |

The times are too kind: the simulator has no CPU cost, no bandwidth limit and almost no data.

A node's idle traffic is flat, and heartbeats slow down as the fleet grows, which caps the leader's
rate. These do grow with the fleet, and were left as they are:

- **The layout.** Every node holds all of it (about 5 MB of heap at 1,000 shards), and writes the
  whole file when its own part changes. Encoding it was 19% of the 1,000-node run's CPU.
- **The first placement.** The leader sends the whole layout to every node at once, so its cost is
  quadratic: 335 MB at 1,000 nodes, or about 7 s at the 46 MiB/s of one stream on the test fleet.
- **Reading the cut.** A query reads every range of 32 shards, two calls each, even a get-by-id. The
  load is the same in all three runs, and so the cut's total traffic rose eightfold.
- **A gateway's connections.** A fence and a search touch every shard, so a busy gateway ends up
  connected to most nodes.

## On real machines

The plan was 12, 24, 48 and 96 machines, and 50 million items. Only 37 could be had, for half an hour,
so the curve is 12, 24 and 36, with short runs and 10.8 million items. The figures are in
[docs/sizing.md](../docs/sizing.md). Nothing was tuned in response to them.

- **A fixed cost dominates at Quillmarket's rate.** On 12 machines, 10,000 and 30,000 changes a second
  both kept about 8 cores busy. I expected CPU to follow the load. My reading is that it follows the
  number of rounds: commits, generations and releases happen at their own pace, whatever they carry.
- **CPU a change rises with the shards**: 71, 85 and 102 µs flat out. A client's batch is split by shard,
  so each message carries 167, 83 and then 56 changes. That is the likely cause; no profile was taken.
  Merging the requests of concurrent batches at the gateway is the thing to try.
- **The first minute after a large load was bad**: freshness of 14.8 s, and over a third of the queries
  failed, with 34 cores busy at a light load. The next run, at seven times the rate, was fine. Cold query
  code, merges left from the load, and overlays not yet drained are all suspects. The smaller clusters,
  with a third of the items a machine, did not show it. It is open.
- **A kill is barely visible** (389 ms), because peers see the connection close. A freeze costs an
  election timeout, and a whole zone cost 2.6 s.
- With TLS, giving up the losing dial of a pair made the peer log a failed handshake at each mass
  start. Such a dial now closes its socket without TLS's farewell.
