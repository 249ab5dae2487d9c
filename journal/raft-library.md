# The Raft library

## The problem

A node holds many groups on one or two cores. They have to share a log, a connection and a thread,
and the same code has to run under a seeded simulator. We write no Raft of our own.

## Options

These are **prototype figures**: throwaway programs wrote entries of 2 KB to 32 groups, with fsync,
in three two-core processes. The machine was busy, and repeats varied by 30% or more.

| | Ratis 3.3.0 | SOFAJRaft 1.4.1 | MicroRaft 0.9 |
|---|---|---|---|
| Threads | 240 | 440 | 28 |
| % of a core at 3,000 entries/s | 177–189 | 123–137 | 73–101 |
| Seconds until writes resume after a fault | 2.5 to 4.7 | 2.2 to 4.8 | 0.52 to 0.65, with its clock sped up |
| Pauses that gave a stale read | 4 in 22 | None in 6 | None in 6 |
| Takes our clock, executor and network | no | no | yes |

MicroRaft is the only one that the simulator can drive, and it was also the cheapest.

## What it took

I had expected to stay behind its public interfaces. That was wrong: they assume a blocking fsync
and a snapshot that fits on the heap. The `Raft*` classes and `HeapLog` use its `impl` package, so
an upgrade means reading them against the new source. Elections, log matching, commits, reads and
membership changes remain the library's.

| In the library | Here | Found by |
|---|---|---|
| A write is taken as durable when it returns | Replies are held until the fsync, and the leader's own index moves only then | reading |
| Timeouts are whole seconds | Its clock gains a second for each 100 ms tick, and so also ignores the node's own pauses | prototype |
| A follower hears nothing while its reply is due, so a slow fsync causes resends and elections | Pings, answered without the disk | reading |
| A leader steps back one entry for each refusal | A refusal carries the follower's last index | reading |
| The heap log is cut by count, and a manual snapshot can move its head backwards | `HeapLog` cuts it, by bytes and by what all members have | reading |
| Installing a snapshot is synchronous | It is never installed: the store is copied, and a new Raft node starts from it | prototype |
| A throw from the machine skips the entry | It stops the node | reading |
| Granting a vote does not reset the election timer | It does | reading |
| Nodes that tick in phase split the vote | Voters stand 20 ms apart | the failover test missed its 650 ms |
| A refused pre-vote's term is ignored | The term is adopted | 6 of 2,000 random seeds |
| Members can change during a handover, whose retry then throws | They cannot | the whole-system simulator |

The pre-vote fault was the worst. With one node gone, the replica with the longest log could be two
terms behind. The other refused it for its term, it refused the other for its log, and the group
stayed leaderless for ever. The first 600 seeds had all passed.

## Figures

Failover in the simulator, 300 seeds each, until a new leader serves:

| Leader | p50 | p99 | worst |
|---|---|---|---|
| Killed | 149 ms | 275 ms | 313 ms |
| Frozen | 448 ms | 574 ms | 614 ms |

On real sockets and disks (`ConsensusBenchmark`, five trials each) it took 148–172 ms when the
leader's runtime was closed, and 463–520 ms when its loop was frozen. CPU figures are in
[shared-log.md](shared-log.md).

## Does the random test see bugs?

Five were planted, one at a time, and each was run against seeds 1 to 30.

| Planted | Seeds that failed |
|---|---|
| Followers reply before their fsync | 3 |
| The leader counts itself before its fsync | 4 |
| Reads skip the majority | 10 |
| No disk check | 8 |
| Checkpoints do not sync the store | 30 |

After the fix of the pre-vote, seeds 1 to 3,000 passed. After the last fix, to handovers, seeds 1 to
1,800 were run again and passed.
