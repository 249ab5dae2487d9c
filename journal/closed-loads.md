# A closed load is built once

## The problem

Three real machines of two cores loaded one shard of 7.1 million items at 9,600 a second, and the aim is 16,000. Every machine of a fleet holds one shard's copy, so the full size has the same limit.
All cores were full, and [no method had over 3%](loaded-items.md). In points of one machine's time, from that run's profile and without the compiler:

| | The index | Staging | HTTP | All |
|---|---|---|---|---|
| A follower | 44 | 30 | 12 | 86 |
| The leader | 44 | 57 | 11 | 112 |

## The options

The fullest machine sets the pace. HTTP can go to any machine. The gains are arithmetic on that table, against a leader of 101 that has handed its HTTP away.

| Way | The fullest machine | While rows come | With the copying afterwards |
|---|---|---|---|
| The leader's search replica rests | 80 | 1.26 times | About 1.1 times |
| One replica indexes, [as in 0.5.0](building-once.md) | 74, since the builder still stages | 1.36 | 1.1 to 1.2 |
| **One machine only indexes, and two only stage** | 55 | 1.85 | About 1.4 |

So building once pays only if the builder gives up its staging work too. My first estimate left that way out, and I had decided against a closed load. A trial that forced it then loaded 17,000 items a second against 9,000.

Files could be sent in rounds during the load, which would shorten the end. That was not built: it sends half as much again, and the sender is the machine that has least to spare.

## How it works

- **The state** is a step of the configuration, as a restore's is. `freshet load begin` enters it if the cluster has no items. Only viewers are refused. Nothing else about writes, rules, sources or the cut changes.
- **The builder** is chosen by the assembler (`BuilderChoice`): the replica that has come furthest, so that a new assembler finds the same one. At the start it is the next node after the leader that is not slow. The others [rest](resting-copies.md), and reserve the builder's memory and disk.
- **The leader leaves the builder's staging replica out** (`LeftOutVoter`). It drops the appends to that voter, which to Raft is a lossy link, and goes on pinging it. So a row still needs a majority of disks.
  It does so only while another majority has everything that is committed, and it stops when nothing has been committed for 10 s. The voter then copies the store as any that fell behind.
- **`load finish`** ends the rests. Both replicas fetch the builder's files at once, and the builder fetches the staging store. The cluster opens when each shard's assembler reports two replicas at the cut.

The price is redundancy during the load. A lost builder is waited for during 20 s, and another then scans staging from the start. If a staging node is lost, writes stop until the builder has copied the store.

## Measured

Three nodes had one core each on a crowded machine, with one shard, 1.2 million items, no TLS and cold code. Each row is one run.

| | The last 50 s, items a second | Until all rows were in | The copying | In all |
|---|---|---|---|---|
| Every copy does everything | 8,200 to 10,250 | 160 s | 1 s | 161 s |
| The trial | 14,350 to 18,850 | 95 s | 27 s | 122 s |
| As built, with the builder stalled for 6 s (see below) | 13,650 to 20,800 | 95 s | 73 s | 168 s |
| As built, after that fix | 15,100 to 20,350 | 85 s | 24 s | 109 s |

Of the last row's 24 s, the files took 12 and opening them 7 to 10. Opening does not grow with the items.

One run on 75 real machines loaded 26 million items into 25 shards, from three load machines. It reached 15,000 items a second a shard, where an open load of another build and fleet had reached 11,000.
The items were in after 107 s, the cluster opened at 141 s, and all copies were whole at 166 s. **So with a million items a shard the copying ate the gain:** the open load of 20 million had taken 134 s. The first 20 s of searches afterwards were 30% refused, since two of three nodes had never ranked.

Staging's copy took 17 s for a million items once its source read a page ahead, and 19 s once its receiver also stored a table while gathering the next. On one core a node both ends were short of CPU, so neither step has shown a gain yet.

## What went wrong

- The builder was taken for dead for 6 s. Another replica began a scan at once, and could not take files afterwards, because it had tried once and had no progress to show. A builder is now waited for, and a rest allows a new try.
- A voter that was left out never heard of a change of members. It is now left out only once it has that entry.
- A handover of leadership could choose the voter that was left out, and would have stopped the writes until it ran out of time. That was found by reading.
- A second index that was begun in a closed load never ended. A tester found that, and such a change is now refused.
- `freshet cluster` waited for a search before it called a cluster started, and so could not restart one in a closed load.

## What comes next

[Files in rounds](files-in-rounds.md) goes on from here. It replaced the copying at the end, and the scan after a lost builder.

- Traps: `Restoring` now has steps that are no restore, so ask `isRestore`, and never compare with `NO`. A closed load must not skip the gaps that a new source opens.
