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
