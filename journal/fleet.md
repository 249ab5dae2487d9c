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
rate. These grew with the fleet:

| What | Now |
|---|---|
| **The first placement.** The leader sent it to every node itself: 335 MB at 1,000 nodes. | A large change goes down a tree of eight branches (`9b01159`). The busiest node moves 6 MB of it. The leader still sends 39 MB in replies to heartbeats, most of it probably to nodes that join. |
| **A search's calls**, one for every three nodes. | Above 48, about √n relays make √n each (`c27201b`). Tests check it on 110 nodes; no run has timed it against direct calls. A filter by id asks only its shards. |
| **A gateway's start.** It probed every shard, so a mass start would have opened a full mesh. | Above 64 shards it probes one. |
| **The layout.** Every node holds all of it, about 5 MB of heap at 1,000 shards. | Left: a gateway routes to every shard. |
| **Reading the cut.** Even a get reads every range of 32 shards. | Left. A query checks the cut's length against its map to notice a split, so reading one range needs another check first. |
| **A gateway's connections.** A batch touches every shard. | Left. |

## On 36 machines

The plan was 12, 24, 48 and 96 machines, and 50 million items. Only 37 could be had, for half an hour,
so the curve is 12, 24 and 36, with short runs and 10.8 million items. Nothing was tuned in response to them.

- **A fixed cost dominates at Quillmarket's rate.** On 12 machines, 10,000 and 30,000 changes a second
  both kept about 8 cores busy. I expected CPU to follow the load. My reading is that it follows the
  number of rounds: commits, generations and releases happen at their own pace, whatever they carry.
- **CPU a change rises with the shards**: 71, 85 and 102 µs flat out. A client's batch is split by shard,
  so each message carries 167, 83 and then 56 changes. That is the likely cause; no profile was taken.
  Merging the requests of concurrent batches at the gateway is the thing to try.
- **The first minute after a large load was bad**: freshness of 14.8 s, and over a third of the queries
  failed, with 34 cores busy at a light load. The next run, at seven times the rate, was fine. Cold query
  code, merges left from the load, and overlays not yet drained are all suspects. The smaller clusters,
  with a third of the items a machine, did not show it. [The causes](query-overload.md) were found later.
- **A kill is barely visible** (389 ms), because peers see the connection close. A freeze costs an
  election timeout, and a whole zone cost 2.6 s.
- With TLS, giving up the losing dial of a pair made the peer log a failed handshake at each mass
  start. Such a dial now closes its socket without TLS's farewell.

## On 96 machines

The figures are in [docs/sizing.md](../docs/sizing.md). These are the bottlenecks in the order met.

1. **The load itself.** Each load process sent a batch every 5 ms, so ten of them sent ten times the batches of one, and the
   number of open batches did not grow with the machines. Both are now in proportion. The probes' searches by id also went to
   every node.
2. **[An overload of searches that fed itself](query-overload.md).**
3. **Read-ahead.** The disks read 8 MB for each page fault, on files that are read at random. The index now advises the kernel.
4. **The keepers.** At 1,000 queries a second the nine keepers were among the saturated nodes. Ties in placement went by address
   for keepers and shards alike, so three keepers held all the copies of three shards, and searches had nowhere to turn. Keepers
   now go in a shuffled order. A busy range also never has two keepers that agree, so each read wrote back: up to five calls, in two
   round trips. With all three answers the median needs no write-back (`18554a2`).
5. **Ten hits from each of 32 nodes.** A hit's id is read from its record, so a search read 320 records to show ten, with about
   600 page faults a second on each node. Each node is now asked for five, and all are asked again if one may have kept a
   better hit back: about one search in 5,000 by the odds (`cc61e29`).
6. **CPU, on the slowest machines.** The last two changes did not raise the rate that I could measure: about 600 queries a second were
   answered before, and 530 after, of 1,000 offered. A call costs about 1.8 ms of ranking, and each node would get 333 a second. With its
   messages and the tunnel, that is more than a slower machine has. Batching calls for each pair of nodes cannot help, as a pair
   shares three or four a second.

**Why a core does less.** I expected small messages to be the cause, and they are the lesser part: CPU a change rose from 73 to 92 µs
between 12 and 96 machines. The share of cores in use fell from 64% to 43%. My reading is that every batch waits for the slowest
of 96 shards, and hashing gives a slow machine as much work as a fast one. Merging batches at the gateway was not built, since at 200
batches a second over 96 gateways hardly any two meet. Placing shards by a machine's measured speed is the thing to try.

## 1,000 processes

They ran on 124 machines, eight or nine to each. More machines were not asked for: adding them would not have fitted the time and
the budget left. It was a poor stand-in.

- The first start never settled in four minutes. To spare the compilers' CPU I had turned the optimizing one off, and with it went the
  fast code for AES and elliptic curves. The founders spent their loops on TLS and kept losing their elections. With it on for the
  founders and gateways, the cluster was healthy in 74 s. It shows how near the edge one loop with 1,000 handshakes is.
- Under load every machine was saturated, and the run failed. With 1,000 shards nearly every change is a commit and a generation of its
  own. The load's 3 s timeout then made it resend. I did not repeat it with a lighter load.
- A machine killed in that state was not replaced within 90 s, though the wait was set to 20. The cause was not found; a new control
  leader starts every wait anew. So the third that was killed next took the majority of some shards, which came back only
  with their machines.
- On 100 processes the history checker stopped when a change of configuration timed out, as the third was lost.
- After an election, `status` briefly calls a group as far behind as the shard's oldest remembered change, because the new leader has not
  heard of the cut yet. That false alarm is not fixed.
