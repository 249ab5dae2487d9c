# A cold start

## The problem

Three nodes of two cores hold 500,000 items. Warm, they take 20,000 changes and 300 searches a second with a freshness of 0.1 s.
From the moment that restarted nodes said ready, it was 7 to 8 s on a quiet machine and 12 to 22 s on slower or shared ones, mostly
before the acknowledgement. Admission of searches was already in place for the first figure, and refused a third of them.

CPU by thread showed why. In the first 20 s of load a node's compilers took 17 of its 40 core-seconds, and the rest ran code that
was interpreted or still counting its branches.

**The bound.** The optimizing compiler needs about 30 s of CPU for the paths of a change and a search, and has one thread on two cores.
That work must be done before the traffic, beside it, or not at all. So a node is either late or slow, and the least lateness
that buys a warm node is about 25 s.

## What was built

The earlier rehearsal ran searches only, after ready, and on the node's own shards. A write cannot be rehearsed on real shards.

| Way to rehearse writes | Verdict |
|---|---|
| Call the parser, the rules and the indexer directly | Not built. It misses Raft, RPC, HTTP and the assembler, and goes stale with every change to them. |
| A hidden shard in the real cluster | Not built. Every part would have to know of it, and a slip would touch real data. |
| The simulator's world | Not built. The compiler would specialise on the simulated loop, disk and network, and throw that code away. |
| **Three throwaway nodes in the same process** | Chosen. It is the real code on real sockets and files, and needs no hook in any of it. With two search copies, it covers searches over several nodes too. |

Values come from 400 real rows, so that types, analyzers and sizes match. The state is published with the heartbeat. It is obeyed in four
places: `ReplicaChooser`, `Hub`, `ShardHost.yieldToPreferred`, and the report that lets an old search copy go.

## Measurements

A quiet machine of 32 cores ran two or three clusters at once, each node pinned to two cores. All three nodes were restarted, and
`bench --resume 0 --items 500000 --rate 20000 --queries 300 --warm-up 0` began when all were ready. Every run passed its checks. Each figure is one run.

First round, at about `bcbe868`, 20 s of load:

| Variant | Ready after, s | Freshness p99, s | Search p99, s | Failed searches of 6,000 |
|---|---|---|---|---|
| No rehearsal | 11, 12 | 6.9, 8.3 | 3.5, 3.8 | 1,979; 2,478 |
| None, and only the quick compiler | 7 | 5.0 | 3.8 | 1,139 |
| None, `Tier3DelayOn=1` | 11 | 7.0 | 3.4 | 2,001 |
| 15 s, flat out | 26 | 1.6 | 0.38 | 0 |
| 25 s, flat out | 36, 36, 39 | 1.2, 1.3, 2.1 | 0.29, 0.27, 0.54 | 0 |
| 40 s, flat out | 52 | 0.54 | 0.15 | 0 |
| 25 s, 4 ms between requests | 35 | 0.84 | 0.22 | 0 |
| Four compiler threads: 15 s; 25 s; 25 s with the 4 ms | 26; 36; 37 | 3.3; 2.2; 1.1 | 1.07; 0.54; 0.29 | 0 |
| 25 s, lower thresholds for the optimizing compiler | 36 | 1.6 | 0.34 | 0 |

Second round, at about `b460241`, 15 s of load. Other work had made changes and searches cheaper in between.

| Variant | Ready after, s | Freshness p99, s | Search p99, s | Failed searches of 4,500 |
|---|---|---|---|---|
| No rehearsal | 11 | 7.0 | 4.1 | 1,203 |
| None, with the ahead-of-time cache | 12 | 6.0 | 3.7 | 1,414 |
| 25 s, flat out | 38, 39 | 0.69, 0.85 | 0.17, 0.21 | 0 |
| **25 s, resting as long as each request took** | 39, 38, 37 | **0.32, 0.55, 0.57** | 0.08, 0.12, 0.12 | 0 |
| The same, resting three times as long | 39 | 0.66 | 0.12 | 0 |
| With the cache: 25 s; 15 s | 35; 27 | 0.62; 0.76 | 0.13; 0.13 | 0 |

- **More rehearsal is not more warmth.** I expected to need 5,000 calls of each path. A node manages 500 writes and 2,400 searches, and that is
  enough, since the compiler's queue is full throughout. Flat out, the compiler got 11 s of the 25; with rests it got 16.
- **No option of the compiler paid,** so `node.options` is unchanged. More threads were worse in all three pairs.
- **The ahead-of-time cache did not pay.** It was recorded over a first load. It belongs to one build of the JDK and one class path, so each node would have
  to make its own. I did not find out how much of it the incubating vector module turns off.
- **A low priority was unsafe** (`755a428`, taken back in `b460241`). Threads inherit it, and `ps` showed three carriers of virtual threads,
  which connectors run on, left at that priority for good. It was never timed.
- **Rows and filters are not saved for a restart.** The page cache survives one, and the searches of the node's own shards fill its caches. A start with an empty page cache was not timed.

**After a first load,** with the peak begun at once: 4.3 s and 792 failed searches without a rehearsal, and 0.42 s and 0.34 s with none failed. The load
of 500,000 items fell from 10,000 a second to 7,800 and 7,200. That cost is at most 50 s of rehearsal a node, whatever the size of the load.

**One node restarted under the peak.** Answered searches had a p99 of 45 and 39 ms, and the slowest took 214 and 150 ms. Without a rehearsal
it was 194 ms and 2.3 s. Freshness p99 was 1.2 s in both runs, against 1.9 s. But `bench` counted 7,444 and 5,755 failed searches, against 2,028, and acknowledgements took
1 to 2 s for just as long as the node was not ready. Its client picks the gateway with the fewest open requests and ignores readiness, so a
gateway that refuses at once draws its traffic. That is from reading the client; no run without that gateway was made.
Replacement and growth were tested only in the simulator.

## Small clusters, and Kafka

A node below 100,000 items does not rehearse, or every test and trial would wait half a minute. There the fault test found Kafka's events taking 5 to 10 s
in the first seconds of load, when one call to staging takes a second.

The sink allowed six batches in flight, but each poll made a batch of one or two events, and a dead letter held its place for several calls. My own fix of
the same morning made it worse: it ordered any two batches that named one version of an item, and the test sends events twice. The six then ran one after another.

Now a small batch takes a twelfth of a full one's room, only events that differ are ordered, and those that must wait travel apart (`965d3b7`). At most two such
batches stand in line, or a hot row would queue 72 calls deep. The worst times of `faults --fault none --seed 41` on 8 cores, alternated:

| | Before | After |
|---|---|---|
| Kafka, s | 3.0, 2.3, 3.8 | 1.9, 2.2, 2.1 |
| PostgreSQL, s | 2.1, 1.7, 1.9 | 2.1, 2.3, 2.1 |

In the runs after, PostgreSQL's reader also read on while a flush was under way. That gained nothing, and it needs a rule to keep the order of an item's groups
across batches, so it was taken back. It is commit `ab1717e`. This machine passed the test before the change too, and the next section brings it back.

## PostgreSQL on slower machines

On slow machines of 8 cores, four runs of 59 found a commit taking 5.1 to 6.5 s in the first seconds of load, where Kafka's events took 3.0 to 4.3 s.
I suspected row reads, fences, checkpoints and dead letters. None is on this traffic's path. A trace of each batch (the age of its first commit, its time in line, its write) showed three waits:

1. **The flush under way.** A commit's age when it was read equalled the write before it, such as 1,530 ms after a write of 1,524 ms.
2. **Further flushes.** The reader read for at most 50 ms between two flushes. On a starved node that was 24 to 62 changes, about as many as arrived during the next flush, so a backlog stood for eight rounds.
3. **Its own write,** the only one needed.

A longer time to read would end only the second, and two rounds and the index's delay already make 5 s. So the reader reads on, as in `ab1717e`. That commit alone
puts a hot row with a large value in line, since the log leaves the value out and each update is an amendment: by the sink's rules it can wait three rounds, where it used to wait two.
Amendments that leave the same fields unchanged give the same row in either order, so their batches now go side by side. In the one trace that I counted, none of 606 batches stood in line.

The worst times of `faults --fault none --seed 41`, with each pair run at once on 8 cores each, the cores swapped between pairs, on a busy machine:

| | Before | After |
|---|---|---|
| PostgreSQL, s | 15.8, 3.3, 3.2, 2.2 | 11.3, 2.2, 1.9, 1.6 |
| Kafka, which did not change, s | 10.4, 2.6, 2.6, 1.9 | 10.6, 2.5, 1.9, 1.6 |
| PostgreSQL less Kafka, s | 5.4, 0.7, 0.7, 0.3 | 0.7, -0.2, 0.0, 0.0 |

Both runs of the first pair failed the test. The machine's load was about 65 on 32 cores, and single writes took 13 to 15 s in both clusters at the same moment. I did not find the cause of that stall.
A pair on 4 cores did not finish in 150 s, and gave only the traces. The slow machines were not tried again, and neither was the rate of a large backlog.
A change that must follow another of its id, such as an update just after the insert that creates the item, can still take two or three rounds.

## Three wrong values in sources

- **Two contents at one version, in two batches,** could swap, so that the earlier became the dead letter. They now keep their order.
- **A lookup's other content at the stored version** was dropped. Nothing says which is later, since the replica may lag. Always taking the lookup's could lift a takedown, and
  a hold needs a dead letter, which a lookup does not have. So the content that hides wins, as a correction.
- **`ALTER COLUMN ... USING` to the same type.** The table's file changes, but so it does for `VACUUM FULL` and `TRUNCATE`. The column's row in the catalog changes, but so it does for
  `SET DEFAULT`. Either in the fingerprint would cost needless snapshots, so the epoch remembers both, and ends when both have changed between two looks.

## Every node rehearses, and the loop goes first

The sections above describe the first rehearsal, which nodes under 100,000 items skipped. The fault tests still broke the 5 s in their first
seconds of load: up to 9.1 s from an acknowledgement, and 12.7 s from a connector's commit. There were three causes, and cold code was only one.

### The loop waited for a core

I logged each entry's wait, commit time and lag to the cut, beside each thread's CPU and its time in the run queue. On four busy cores a node's loop
ran for 17% of the time and stood in the queue for 70%. It held a third of the node's work, and had the same share as each of some 25 busy threads.
A commit passes three loops, so it took 0.6 to 2.2 s, and whatever needs two commits took twice that.

The first 13 s of `faults --fault none --seed 41` on four cores of a machine with a load of 40 to 65. Each figure is one run. All but the row that says so had a rehearsal.

| Variant | Entries | Worst commit, ms | Worst lag to the cut, ms |
|---|---|---|---|
| Usual priorities | 57, 53, 101 | 2,244; 1,345; 994 | 2,603; 2,399; 2,031 |
| A short time slice for the loop, which needs no permission | 48 | 1,331 | 2,876 |
| Loop at niceness -5 | 279 | 446 | 703 |
| **Loop at -10** | 461, 710, 679 | 474, 416, 281 | 707, 522, 588 |
| Loop at -10, no rehearsal | 392 | 594 | 1,073 |
| Loop and workers at -10 | 469 | 427 | 664 |
| Loop at -10; HTTP, workers and virtual threads at -5 | 230 | 714 | 1,035 |

[Priorities had failed before](stalls.md#priorities-on-a-starved-core), but that attempt lowered the other threads, so they also lost to every other program.
Raising one thread needs permission, and leaves the rest as they were. Threads that the loop starts do not inherit it.

**It has a price on a starved machine.** The wait moves in front of the acknowledgement, to the HTTP thread, and to searches. On those four cores the test's clients
got about half as many live changes through, more bulk rows passed, and the longest gap between answered queries rose from 1.4 s to 2.7 s. The worst freshness still
fell from 6.1 s to 3.6 s. Bulk rows should give way to a busy gateway, and do not yet. One run with a kill, in which other work took a third of the cores, failed at 12.4 s.
On machines of 8 slow cores the clients kept their rate. There the priority's own gain is not shown: runs without it passed too, with worst times of 1.9 and 3.4 s.

### A small fan-out was charged as a large one

Each round counted as 1,024 bulk rows, though the test's creators have 67 items in a shard. With a slow cut the pacer let about one round through for each cut,
and three home shards took turns. Now a change's first 128 items in each shard go as a live write, for eight parents at a time. A large creator is paced as before.
With one link cut, the slowest creator fell from 5.9 s to 1.0 s, together with the other changes.

### A connector's takeover was class loading

Most misses "from a connector's commit" were takeovers, since the struck node happened to run a connector. On machines of 8 slow cores, from the new map to reading:

| | Before, s | After, s |
|---|---|---|
| Kafka | 0.9, 0.9, 1.0 | 0.17, 0.66 with the practice; 0.17, 0.6 with the priority too |
| PostgreSQL | 0.3, 0.8, 1.4, 2.0 | 0.5, 0.9 with the practice; 0.5, 0.6, 0.8 with the priority too |

- The first nodes in the planner's order now practise each start once. Having every node do so would open a thousand connections to one database.
- The connector's thread has the loop's priority until it reads. Its gain does not show in these figures.
- A new control leader gave the old one the full time to be heard, although it had been silent through the election. From the election to the verdict now takes 0.7 s, where it took 1.2 to 1.3.
- A restarted node took connectors and resolvers back while it was still warming. Only ready nodes get them now, unless there is none.
- Reading Kafka without joining the group would save the join, which is the part that cannot be practised. It was not built: a stale member would refuse its commits, and nothing would fence an old reader.
- A node that wakes from a freeze may begin a new reader before it has the new map. That was seen once, and the reader was closed before it joined.

### The rehearsal

It now runs on every node, with made-up values where there are no rows, and covers links, lookups, derivations, the feed and reads.

- **It buys less than I expected.** In 30 s of CPU a slow node makes only 60 to 140 writes and 250 to 950 searches, since one write sets off a dozen commits in the interpreter.
  The optimizing compiler then needs about half a core a node for another minute. What it does buy is the loading and linking of classes, and the quick compiler's first pass.
- **Lower thresholds for the quick compiler did nothing** (`Tier3InvocationThreshold=40`): worst lags of 804, 492, 603 and 457 ms, against 386, 627, 343 and 380 on the same machines.
- **A small node's bound is processor time,** so that eleven nodes on one machine go on for 40 s, and three for 13 s.
- **The size was once read too early.** In a restart of 24 machines one leader had opened no index yet and could not ask its shard. So it took itself to be small, said ready, and then
  rehearsed for 51 s beside the full load. Now a node that cannot learn the size takes its cluster to be large, and nothing rehearses after ready.
- **A large cluster gets up to 60 s,** and a few searches and reads of the real cluster, 200 a second for all nodes together. While no gateway is ready there are no hubs, so each node connects
  to the search nodes itself. A hub's own code is still not rehearsed, and the row cache is still empty.
- An ahead-of-time cache was not tried again.

### A wrong turn

The first runs on other machines had gateways that answered no query for 10 to 22 s, and I suspected the cut's reads and the word tables. A log of missed views showed
cuts that were 0.5 to 3 s old, in order. Long pages had begun to queue after their cut was read, so each turn came too late and went to the back. That was mended in `23c5fc9`, and
a second cause, in admission, in `3f6a8e7`. At least five runs with such gaps failed, at 5.1 to 21 s.

### A flood of searches

`search-flood` still took 2.5 to 5.3 s. Commits and the cut were prompt; it was the watchers' own searches that were refused or waited. From reading the admission, there were two causes.
A kind counts as rare by its share of the searches that are let in, and so few costly ones are let in that a kind with 25 searches a second was not rare. And at the flood's start the limit fell
below the turns that were still open, which left none for rare kinds either.

Now a kind also goes first if the commonest comes four times as often and takes three times as long, and it has eight turns of its own. In an ordinary overload all kinds wait in the same queues and
take about as long, so this should not apply; that was checked only in simulated time. The rehearsal gained typos, prefixes, counts and facets in the same step, so the two gains are not known apart.

Six runs, two on each of three machines of 8 slow cores, had worst times of 1.1 to 1.6 s. The same machines had given 2.7, 4.7, 4.4 and 4.0 s just before. One run on four cores of a machine with a load of 72
failed at 5.2 s, and its clients had no batch acknowledged for 21 to 30 s. That stall was not traced; the starved HTTP thread above is the likely cause.

### Where it stands

| Fault, seed 41, on 8 slow cores | Worst before, s | Worst now, s |
|---|---|---|
| `freeze-control-leader --separate-roles` | 12.7 | 2.1 |
| `kill-control-leader --separate-roles` | 7.0 | 2.0 |
| `kill-assembler` (now with `--tls`) | 5.9 | 1.2 |
| `cut-one-link` | 5.9 | 1.0 |
| `search-flood` | 7.2 | 1.1 to 1.6 |
| `freeze-each-staging --wide --workload corrections` | 5.5, 10.1 | 1.6, 2.6, 3.0, 3.4, 3.7, 4.2 on six machines |

The last row is Kafka's takeover with a dozen cold nodes on one machine, and has the least margin. From the new map to the first events takes 0.4 to 1.2 s, and over 1 s passes before the map.
The reader first gave its priority up when it had its partitions, and the first fetch then took 0.5 to 0.75 s. Keeping it until the first events made that 0.1 to 0.25 s. On three machines the worst
time went from 4.2, 4.0 and 3.4 s to 2.6, 3.0 and 3.7 s.
The 10.1 s was not traced, and came before the practice. The successor had joined, and the events came 0.1 s after the old node woke, so it was probably a slow start that the old reader overtook.

On 48 machines of two cores, full load from the moment of ready after a restart of all gave a worst freshness of 9.0 s with a rehearsal of 17 s, and 2.2 s with up to 60 s and the real searches.
In the second run 8% of the searches of the first 45 s were refused. Each is one run.

## 0.5.0: a new local cluster, and warming that costs the same in any fleet

**Made-up searches of the whole cluster are gone** (`1a33b73f`), from the rehearsal and from a first load. They took 10 to 28% of a core in a real load,
and are the likely reason why 300 machines loaded 32,000 items a second. No fleet has run without them yet. They also opened connections to peers, which the first searches now do.

### What the JVM's options give

A new `cluster start` cluster on six cores of a machine of its own loaded 10,000 items, and at once got
`bench --rate 4444 --queries 300 --full-vectors --warm-up 0 --seconds 12` from two other cores. Four clusters ran side by side, three times each.
Every run passed its checks. The script and variants are in `3dcfc006` and `78744b08`.

| Variant | Start, s | Worst freshness, s | Searches failed, of 3,600 |
|---|---|---|---|
| No rehearsal, as in 0.4.0 | 6 | 10.5; 9.4; 6.7 | 782; 1,500; 675 |
| Without the vector module | 6 | 7.9; 8.5; 5.6 | 770; 265; 326 |
| That, and profiling put off while the compiler has a queue (`Tier3DelayOn=0`, `Tier3DelayOff=0`, rarer notices from tier 2, one optimizing thread) | 5 | 5.4; 4.6; 5.1 | 369; 373; 317 |
| Only the quick compiler | 5 | 3.0; 2.5; 1.8 | 231; 0; 0 |
| A rehearsal of 12 s of CPU, without the vector module | 12 | 2.6; 1.8; 1.8 | 0 |
| The same with one optimizing thread | 12 | 2.8; 1.9; 1.7 | 0 |
| The usual rehearsal, without the vector module | 21 | 2.2; 1.1; 1.4 | 0 |
| **The usual rehearsal** | 22 | **1.7; 1.4; 1.4** | 0 |

So a first `cluster start` now rehearses like any other start. It takes 16 s longer, and more on fewer cores.

- **Cold code is slow mostly because it is being profiled.** With only the quick compiler, the nodes did the work in 44 to 52 of their 72 core-seconds.
  But that would give up the warm rate for good. Putting profiling off gains about 4 s alone; its effect on a warm node was not measured, so it was not kept.
- **The vector module stays.** Warm, a dot product of 128 bytes takes 18 ns with it and 105 without. Cold, it takes 19,000 ns with it and 450 without.
- **The ahead-of-time cache with profiles halves the delay,** without the vector module. One node on two cores of a busy machine, with 100 searches a second, one run each:
  15.7 s as it was, 9.7 without the module, 5.2 with a cache recorded under the same traffic, 1.7 with only the quick compiler, and 1.1 after a rehearsal.
  It was not kept. Its 98 MB belong to one JDK and class path, so a first start has none. The cache with the module was not run again.
- A niceness of 12 for the optimizing compiler gave 12.4 s on that node, without the module: no gain. The machine was too busy for more than that.

### Every gateway counted the words

Even rehearsed nodes held their first searches for over a second. I guessed at class loading. A profile showed query threads counting words: a load outruns
the table of word statistics, and each gateway made the next for itself. The made-up searches had kept the table current, so removing them
would have had 300 gateways count at once. Now a gateway takes a turn in the control group, and the others wait for its table. Each second, one more may take over.

Eight gateways counted 56 shards, and now count 7. In nine clusters each (`c2bcad85`, `9a8286e9`), on another machine, the query threads' CPU fell from 7 to 10 s to 5 or 6 s.
The worst freshness went from 1.7 to 2.2 s (and 3.2 to 4.4 in a round with a busy host) to **1.5 to 2.3 s, with a median of 1.8.** One of the nine missed the 2 s.

The first searches still wait for one cold count. Making the table as a load ends is the next step. Admission by what a node has proved was not built.

## 0.5.0: a rehearsal against real traffic under admission

With [admission by proof](no-collapse.md), a node may skip its rehearsal and take what it can bear. Three nodes of two cores with 110,000 items were all restarted, and got
4,444 changes and 600 searches a second for 20 s from the moment of ready. The machine was busy, and each figure is one run.

| Rehearsal | Ready after, s | Worst freshness, s | Failed searches of 12,000 | Freshness stays within 5 s, from the start |
|---|---|---|---|---|
| None | 10 | 18.5 | 9,533 | After 25 s |
| 15 s | 24 | 0.61 | 0 | After 24 s |
| 30 s | 42 | 1.2 | 0 | After 42 s |
| 60 s | 70 | 0.52 | 0 | After 70 s |

Real traffic warms a node no sooner than a short rehearsal does, and its clients pay for it. So the rehearsal stays, but ends 35 s after the process began. A node that was slow to start gets half of that.
A dense node and a fleet were not timed with it, nor were nodes of one core. The ahead-of-time cache was not tried again.
