# Deputies between the control leader and the fleet

## The problem

At 1,000 nodes the control leader had 999 connections, took 1,000 heartbeats a second as a call each, and sent every small delta to every
node itself. Before that, each new node greeted all three founders four times a second, and asked them in turn who leads. So each cold founder had
1,000 handshakes and about 5,000 messages a second on the loop that also holds its elections. [The first try](fleet.md#1000-processes) failed there.

## Options

| Option | Verdict |
|---|---|
| Slower heartbeats alone | It was there already. It caps messages, and leaves connections, handshakes and deltas |
| Gossip | No node is special, but a second failure detector, and the planner needs every node's report in one place anyway. Not built |
| A tree of bounded width | Strictly flat, but each level adds a failover. With two levels, the largest allowed cluster needs a width of 100. Not built |
| **About √n deputies, marked in the map** | Kept. A deputy decides nothing, so no promise depends on one |

A node ranks the deputies by a hash of both addresses, so it needs no assignment, and a failed deputy's nodes spread over the rest. The tree for
large deltas is gone: it opened connections between arbitrary nodes. Heartbeats are carried whole. Sending only what changed needs the leader and the deputy to agree on
what the leader has, and saves only parsing.

Joining: a new node asks one seed, which passes its name to the founders. It passes each name on once, and never its whole list: an old list could let two
wiped founders found a second cluster. A seed with a crowd tells it to wait, and later sends it to the deputies. A peer port accepts four connections
in a turn of the loop. Plans are made on a worker, and at most every 0.5 s at 1,000 nodes, since every node applies every delta.

## What failed

A test froze a third of 150 nodes with the leader, and 4 to 11 live nodes were taken for dead.

My first guess was that a node tries frozen deputies one after another, a second each. It now tries four at once after a failure, and that changed
nothing. A trace showed the cause: the new leader had appointed a frozen node, which still counted as alive. Nodes left a healthy deputy for it, and so
got no extra time. Now only a node that was heard lately is appointed, and a node keeps its old deputy until the new one answers.

A deputy first sent its batch after a quarter of a period. On 42 processes the leader then still sent 100 replies a second, where 168 would
be direct. It now holds heartbeats for up to 0.2 s, and its own regular heartbeat carries most of them.

## Measured

`freshet simulate --scenario fleet --nodes 1000`, one seed. The simulator has no CPU cost.

| | Before | After |
|---|---|---|
| Most peers of any idle node | 999 | 45 |
| Most control messages a second on a node, sent and received | 1,998 | 290 |
| From the first start until all is whole | 2.4 s | 12.8 s, since the seeds pace the crowd |
| A third lost, until every copy is back, with 20 s of waiting | 21.2 s | 22.2 s |

In that mass start one node still met 861 others. The seeds start at random among the rest there, so I take it for the first that was up. With the
seeds up first, a test of 400 nodes finds none that meets 220.

42 real processes with TLS shared four cores, each told that it had one. They were healthy 151 s after a start at once, of which about 110 went by before they all listened. One node was
briefly taken for dead in that start. Then a zone of 14 was killed, with the control leader. A new leader came in about a second, and named exactly those 14 within 4 s.
Every copy was back within 32 s, of which 20 were the wait. There was no load. **Nothing was run on 1,000 machines.**

## Still growing with the fleet

- The leader reads every heartbeat, 1,000 a second at most, and a plan reads the whole map. Every node holds the whole map.
- A seed has one handshake for each node that joins through it.
- A gateway in use meets every shard's leader, and by default there is a shard for each three machines. Give `--shards` on a large fleet with little data.

## An idle node misses its 1% of a core

The median of those 42 took 4.9% in its first idle minute and 3.5% in its second, while the compilers were still at work and the machine was busy. The loop took 2.4%, in 69
wake-ups a second, and workers 0.4%. The profile is flat: Raft's tick 22% of the loop, heartbeats 12%, staging's tick 12%, and receiving 16%. None of it
follows the fleet's size. To reach 1%, idle Raft groups and the disk's stamp would have to sleep. Both guard promises, so I left them.
