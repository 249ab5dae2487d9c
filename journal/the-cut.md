# The cut: in the control log, or in leaderless registers

## The problem

Every query reads the cut first, and every change waits for a release before it is searchable. So the
cut is on both paths that we measure. The goal for a query's stall when one node is killed or frozen
is 250 ms.

## Both were built

**In the control group's log** (`a66ec00`; the `baseline` tag has
it too). A release is a log entry, batched by node. A read goes to the leader, which confirms its term
with a round of heartbeats. It took about 100 lines, and durability and membership came free.

**Leaderless registers** (`5302035`, kept). Each 32 shards have three keepers. A release goes to all and
waits for two. A read asks two, and writes back if they differ. About 700 lines.

`CutBenchmark` in the control module's tests runs the cut alone on three processes that share four
cores of a busy machine, over loopback, with real fsync. Each process releases 40 and reads 300 times a
second, open-loop. Then the control leader, which is a keeper too, is killed or frozen. Ranges are over
all nodes of all runs: four of the log, three of the registers.

| | Log | Registers |
|---|---|---|
| Read, p50 | 0.42–0.72 ms | 0.43–0.55 ms |
| Release, p50 | 1.7–2.1 ms | 0.44–0.57 ms |
| Release, p99 | 5–19 ms | 1.4–3.1 ms |
| CPU of the three processes, % of a core | 74–87 | 53–63 |
| Longest read after `kill -9` | 231 and 241 ms | 38 ms |
| Longest read after a freeze | 527 and 525 ms | 36 and 32 ms |

I expected the log to stall for a second or more, and it did far better: a killed leader is noticed by
its closed socket. It still misses the goal on a freeze, and one leader would carry every release of
a 1,000-shard fleet, some 40,000 a second.

## The hard parts

**A keeper that restarts.** The first plan was an fsynced file on each keeper. That puts an fsync back
on every release, and brings the old-disk problem with it: a keeper cannot know that its file is
current, so it would need witnesses of its own, as the Raft log has.

What removed all that: the cut need not be *remembered*, only *bounded from above*. Only committed
changes are ever released, so staging's head is at or past every cut there has been, and staging is
durable already. Keepers therefore have no disk. A keeper is one run of a process, and a restarted one
is simply a different keeper.

**A change of keepers** is then the only mechanism, for restarts, deaths and drains alike: mark the
epoch as ending in the control log, seal a majority, start the next epoch from the highest values. If
fewer than a majority still know anything, start it from staging's heads. The order matters. Heads
read before the sealing could be overtaken by a release that the old keepers still accept. The mark
comes first so that a new control leader finishes a sealing that the old one began; without it, the
cut would stay sealed with nobody knowing.

**Which nodes.** I first chose search nodes, then staging nodes. Search nodes are disposable, so one
lost for good could have taken the cut with it. On staging nodes, the cut would die with staging, when
search is meant to go on. Keepers are nodes with the control role.

## The price

After a majority of keepers restarts together, the cut needs the head of *every* shard, and is then
ahead of search until the assemblers catch up. The simulator showed this: with one shard leaderless
after a power cut, the other shards were not served either, where the log would have served get-by-id
from them. Ordinary queries need every shard in both designs. A cut that can say "unknown" for one shard
would close the gap, and is not built.

## How it was checked

`CutTest` has every node read and release while nodes are killed, paused, cut off and all restarted,
over a lossy network, and checks each answer against all earlier ones. 400 seeds passed. Four planted
bugs:

| Planted | Seeds of 12 that noticed |
|---|---|
| No write-back | 7 |
| A restarted keeper answers | 8 |
| Heads ignored | 9 |
| No sealing | **0** |

Random faults never left a node with an old map and a path to two former keepers. A scripted test now
does, and catches that bug.

The whole-node simulator ran 200 seeds each on 3 and 5 nodes, with no backward read. 13 failed other
checks, of three kinds that the log cut showed too (6 of 200 seeds on 5 nodes): a lost publication
that blocked a replica for 20 s, patched groups, and a wait for a destroyed witness. Earlier runs
found a pre-vote deadlock in the Raft library.

A slip: the registers were on main for a minute before that run (`50dcfdf`), pushed by accident along
with a fix, and were taken out again until it was done.

## Ranking while the cut is written back

[On 291 real machines](fleet-runs-0.7.0.md#the-way-for-128-shards-on-291-machines) a hub's read took 7 to 10 ms as a rule, and 25 ms when the hosts were busy. A release goes to only three of five keepers, and a range has 1,600 of them a second.
So the first three answers to a read hardly ever agree, and nearly every read takes two round trips, to keepers that are the fleet's busiest machines.

The second round trip only keeps later reads from returning less. So a batch now begins to rank at what it is about to write back, and its answers wait for the write-back, which has long ended by then.
If the keepers change meanwhile, the batch starts over, so that the argument is that of one epoch. The cut's time is never told early, since a node's other queries go by it too.

- The simulator's `busy-hosts` shows no gain (cut 3.0 ms against 3.2), since it has next to no writes.
- Sending each release to all five keepers would not end the disagreement, since about five releases are always on their way.
- Ranking at each replica's newest view, beside the read, would hide the first round trip too. It was not built: a view that only one replica holds could then enter the cut.
