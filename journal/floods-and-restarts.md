# Floods and rolling restarts, timed again

## The problem

Ten times a node's capacity of searches, over 8,000 new TLS connections, took freshness to [2 or 3 s](sharing-searches.md). One key's costly searches made another's p99 four times as long. A rolling restart had not been timed on this release.

All figures are from a machine of 32 cores on which four trials ran side by side, so the cores' twins were busy. `bin/time-floods` has one node of two cores with 100,000 items, 800 changes a second and no ahead-of-time cache.

## A crowd gets event loops of its own

One event loop reads its ready sockets in turn. So a write waited for the crowd's handshakes, its client opened another connection, and that one stood in the crowd's line for seconds.

| Option | Verdict |
|---|---|
| Fewer handshakes in a turn | Tried before. A connection amid the crowd then waited for 15 s |
| Only the handshakes' signatures on a worker | They are under half of a new connection's cost. Not built |
| A second socket on the same port | The kernel chooses between them, and a second node could bind the port unnoticed. Not built |
| **As many event loops again, for connections that come as a crowd** | Chosen |

Vert.x gives its loops to connections in rotation. `LoopChoice` turns that rotation until the wanted loop is next, and `PortTransport` is the only public way to reach it.

| | Freshness p99, ms | The slowest change, s | Answered a second | Capacity before the flood | Share |
|---|---|---|---|---|---|
| Before, one run | 1,370 | 1.5 | 3,677 | 5,245 | 70% |
| After | 272 | 3.5 | 4,283 | 4,735 | 90% |
| | 725 | 0.8 | 4,524 | 5,008 | 90% |
| | 416 | 0.5 | 4,118 | 5,127 | 80% |
| | 421 | 0.5 | 3,260 | 5,094 | **64%** |
| After, on four crowded cores | 365; 368 | 5.2; 4.7 | 3,197; 3,142 | 4,784; 5,386 | 67%; 58% |

The must of 1 s holds in every run. **The share of 80% does not.** The shares also flatter: the node was still being compiled when its capacity was measured. Only the run with 64% measured it again afterwards, at 6,121, which makes its share 53%.
In a profile, 8,000 handshakes took about 7% of the 25 s, the 1,300 refusals a second about as much, and the collector 8%.
A writer's connection that is opened amid the crowd, from the crowd's own host, still waits for seconds. That is the slowest change above.

## One key's costly searches

While heavy searches wait in line, they now run on threads of their own, which are never raised. So they no longer make the node lower the priority of all its query threads.
Each pair is the p99 of 1,500 searches in ms: just before the flood, and in its first 15 s. No search failed, and the median hardly moved.

| | Pairs | In the next 15 s |
|---|---|---|
| Before | 3.3, 26; 6.2, 16 | |
| **Threads of the usual priority** | 5.8, 15; 5.2, 12; 5.4, **50** | 12, in the last run |
| Threads at niceness 8 | 6.4, 18; 5.0, 14; 4.1, 21; 5.5, 12 | |
| The usual priority, and 200 refusals a second in place of 1,000 | 6.3, 22; 5.2, 13; 3.1, 10 | 12; 11; 12 |

**The must of three times holds in only two of the three runs, and the gain is within the noise.** My guess that priorities made the tail was mostly wrong.
The 15 slowest searches decide it. The flood's start stalls the node once for 20 to 110 ms, probably for its 96 handshakes, and a collection of 12 to 30 ms comes every 4 s where it came every 15.
Fewer refusals were not kept, since they would delay the refusals of an ordinary overload by seconds.

## Rolling restarts

No request failed in any run. The nodes had the cache, and each was ready 14 to 17 s after its start.

| | Search p99, ms | Freshness p99, ms |
|---|---|---|
| `bench --scenario rolling-restart`: 200,000 items, 200 searches and 4,444 changes a second | 67; 75; 81 | 225; 291; 239 |
| `bin/time-starts`: 2.4 million items, 2,500 searches a second, each node stopped as soon as the last is ready | **191; 282** | 954; 901 |
| The same with 30 s between them, over 130 s of traffic in place of 65 | 35; 26 | 183; 129 |

In the second row, two nodes that have just started must bear the traffic of three. A node cannot say "ready" later, since it gets warm only by the traffic that this brings. The manual now advises the pause.

## A start

With 2.4 million items under that traffic, a killed node answered after 7.3 s and was ready after 16.9 s, and the search p99 over the run was 21 ms. An emptied one was whole after 41 s, with no search refused. Each is one run.

A lone node with five million items answered 6.3 s after its start, of which its index took 3.9 s. The profile is flat.

| Step | CPU, s |
|---|---|
| The compilers, mostly on the other core | 5.6 |
| Filling the vectors' log again | 0.8 |
| Columns | 0.7 |
| The table of ids; the filters; the text's segments | 0.4; 0.3; 0.3 |
| Reading the options of every command | 0.3 |

Only the last is gone. Opening the parts side by side would need them to share the columns between threads, and the second core is not idle.

## The faults

| Fault | Cores; live changes a second | Result |
|---|---|---|
| `slow-disk`, `control-majority-away` | 4, crowded; 1,000 | Passed |
| `reboot-beside-lost-node`, `key-flood` | 8; 4,444 | Passed |
| `connection-flood` | 8; 4,444 | One run passed. One **failed,** as one Kafka event took 5.2 s |
| [`starved-node`](slow-nodes.md#under-the-fault-tests-load) | 4, crowded; 1,000 | **Failed.** The node counted as down, and was named as slow only after 110 and 117 s. In the second run, on the final code, its mark ended, but [PostgreSQL's changes took 31 s](bugs/starved-node-delays-connectors.md) |

I suspected that the JDK's TLS client made `connection-flood` starve its own clocks. But that program had only a fifth of the cores, and with the native client a change still took 4.9 s. So the fault is as it was.

`RandomRebootsTest` held with seeds 4,001 to 6,000 on this code.

## What comes next

- A connector is the slowest source in each failure. Repeat them on quiet cores, and see where its successor waits.
- Let a flood's searches yield their core at each check of their deadline. Linux may keep a raised thread waiting for a tick of 4 ms.
- Run the crowd's loops at a lower priority, and time the share on a node that has been warm for five minutes.
