# Placement, liveness and healing

## The problem

Something must decide where each copy lives, notice deaths within about 1.5 s without false alarms,
and move copies without ever dropping the last good one, for 1 node or 1,000.

## One planner, run again and again

The other way was a stored job for each move, with states and resumption after a failover. Instead the
layout holds only `wanted`, `joining` and `leaving` for each set of copies, and a pure function turns
the layout and the latest heartbeats into the next delta. A new leader has nothing to resume. Staging,
search, control seats, assemblers, connectors and keepers all go through one chooser, with one cost:
zone clashes, then being beside staging, then load. A copy moves only to a strictly cheaper place, so
the moves end. `PlannerTest` runs 150 random histories of joins, deaths, drains and changed copy counts
against a model of the replicas, and checks safety at each step and balance at the end.

A plan for 999 nodes takes 37 to 100 ms of the leader's loop on a busy machine (400 ms for the first,
cold). It first ran every second regardless; now it runs only when one of its inputs has changed.

Hash-based placement (rendezvous) needs no state, but balances badly with three copies a node, and
moves everything that it wants to at once. It was not built.

## Liveness in ticks

A leader that compares clocks wakes from a pause and finds everyone dead. So it counts its own 100 ms
ticks, and a pause counts as one. A new leader starts every node's count from zero. A node that comes
back within a second of being declared dead gets twice the time for 30 s; more than twice would slow
the detection of its next real freeze.

Nodes beat to the leader, which is work in proportion to the fleet for that one node. Gossip would
spread it, but would be a second protocol to get right. The period stretches instead, to cap the
leader at 1,000 beats a second, and at 1,000 nodes a death shows after 3.5 s, not 1.3. That is a miss
against 1.5 s, and costs little: Raft, the cut and the assemblers have their own timeouts.

Every node holds the whole map, so its memory, and one shallow copy for each delta, do grow with the
fleet. Its messages do not.

## Founding

A founder with an empty disk cannot know whether it is new or wiped. Three founders can ask each other.
For a single seed, waiting a while for the old cluster to call is only a guess. The firmer rule is to
found only when as many nodes as the cluster should have say that they belong to none: the members of
a living cluster never say so. The guess remains only for a sole seed with `--nodes 1`.

## Metadata writes apply once

The network may repeat a message, so a plain `put` could land again after a later one, and a resent
compare-and-set could report a loss after a win. A window of recent request ids is only probably
enough. Each node instead numbers its batches within a session taken from the log, and the state
machine keeps each node's last number and results. That is exact, and bounded by the number of nodes.

## Bugs found

| Found by | Bug |
|---|---|
| The simulator | A control leader with a full disk failed each request at once. The sender forgot the leader, found it again with the next heartbeat, and resent everything: a loop without a pause. Now only a failed heartbeat counts against a leader. |
| The simulator | Five controllers on five machines kept a destroyed one for ever. Sets above three now drop a lost node. Sets of three keep it: two of two voters survive no more than two of three, and its return stays cheap. |
| `HealingTest` | A move gave back its slot when the new copy could vote, before the old one had gone, so two ran where one was allowed. |

## On real processes

Under `bench` at 1,000 changes a second on 30,000 items, a cluster grew from three nodes to five, had a
founder drained, and lost a node to `kill -9`. Every check passed, and no live node was ever marked dead.
All copies were back 22 s after the kill, 10 s of that the grace time. The machine was badly overloaded
(load average 60), and freshness p99 was 6 s, so this run does not show that moves leave freshness in
target.

On cores of its own, the `drain` scenario later failed too, at 2.4 s. It passes since new search replicas
are [paced](second-index.md#pacing).

`status` first called a cluster healthy whenever every node was alive and every shard had a leader. It
said so 4.7 s after a node was emptied, with 1 MB in its folder, and that is the signal on which an
operator restarts the next node. Now the control leader lists the copies that have not caught up. A
staging copy needs the word of both its node and its leader: the leader takes a round to notice an
emptied disk, and a copy that replays the log sees itself as the voter that it once was. A voter that
only lags in the log is not noticed.
