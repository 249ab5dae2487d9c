# Batches in a small cluster

## The problem

Three dense machines answered 2,485 searches a second. Their loops and HTTP took more CPU than their ranking. Each search woke four threads in turn, made a call of its own,
and shared its read of the cut with only the few that came within a round trip.

The bound is one read and one write of the client's socket, its TLS, and parsing. In a profile those are about 55 µs. All else can be shared by a batch.

## The method

Three nodes with TLS and keys held 100,000 items. Each was pinned to one core and told that it had two. A small client sent the viewers' mix, and looked only at the status; `bench` checked answers in other runs.
CPU is the nodes' threads' own, without the compiler. The machine had a load of 60 to 120, and other work used these cores, so **the same build's figures moved by 20%.** Each pair is one run of 3 or 4 s a side, one after the other.

## What was built

1. **Self-clocked batches.** A read of the cut begins when as many searches wait as are being ranked. Brief searches that share a read make one call, which also fetches, and which a node's own replicas take without encoding.
2. **Gathering.** It also waits for as many as lately came in 5 ms, but for no more than half of those that were open together, since clients that await their answers send nothing meanwhile. The loop is woken only by an arrival that can start a read.
   A few allocations in parsing and merging went with this, and were not timed apart.

| Every tenth fetches | Before; with 1 | Before; with 1 and 2 |
|---|---|---|
| 192 clients: searches a second | 8,684; 10,673 | 7,806; 11,334 |
| µs on the loop | 95; 62 | 110; 50 |
| µs in HTTP | 94; 79 | 105; 72 |
| Context switches a search | 2.9; 1.2 | 3.1; 0.43 |
| 24 clients: searches a second | 5,773; 8,550 | 7,133; 7,319 |
| 3 clients: median, ms | 0.7; 0.6 | 0.7; 0.6 |
| 5,000 a second, at random times: µs in all | 481; 435 | 439; 400 |
| The same: median, ms | 6.4; 4.2 | 3.6; **6.9** |

Step 2 shows its gain only with many clients, may cost some with 24, and costs about 3 ms at half load. It is kept since it halves the wake-ups there, which are dearer between real machines. That has not been measured.

Against release 0.4.0, with all searches fetching, in three alternating pairs:

| | 0.4.0 | Now |
|---|---|---|
| 24 clients: searches a second | 3,722; 3,739; 3,662 | 4,201; 4,987; 4,949 |
| 192 clients | 4,405; 4,852; 4,297 | 7,597; 7,230; 7,623 |
| The same: µs outside the query threads | 348; 339; 380 | 168; 182; 169 |

The rates include the gains of ranking that came at the same time.

On real columns of 7.1 million items, `2498d6c2` had both steps, and was offered 5,000 searches a second in one run each. With one shard it answered all, at a p99 of **344 ms** where 100 are allowed.
With three it answered 3,768, beside a fifth of idle CPU. Query threads had 46 to 48% of a node's samples, HTTP 19% and the loop 13 to 16%.

## Smaller steps, none timed by itself

- On eight cores, searches waited while no thread was half busy, probably since only two batches were under way. There is now one for each core.
- A kind was brief under 5 ms. Work is timed by the clock, so on full cores a profile showed all vector searches outside the batches. The limit is now 15 ms.
- A cursor's hash and a search's size, 11% of the loop in a profile, are worked out on the HTTP thread.
- A refusal took a stack trace in the JDK's wrapper, which was 4.5% of the HTTP thread in a mild overload.
- A hub's tick is 2 ms for each node that it asks, and was 0.6, still between 10 and 25 ms. By arithmetic, eight shards then have three eighths fewer batches, and 3 ms more of mean wait.
  In the last 4 s of `simulate --scenario overload --nodes 48 --seed 1`, calls and replies to replicas fell by a third, and the slowest search rose from 68 to 84 ms. Other changes came between the two builds.

## Threads that wait for the disk

The dense fleet refused searches with a third of its cores idle, and the column had 1,500 to 3,000 major faults a second. A node ranked on one thread a core, so a queue could form before threads that all slept.
One search in 25 ms is now timed: what it spent neither on a core nor in line for one, it waited. From that a node allows one to four threads a core. A fixed four would take CPU from indexing where nothing waits.

| One gateway on two cores | One thread a core | By the waits |
|---|---|---|
| All of the index's mapped files evicted every 5 ms: searches a second | 70; 105 | 204; 216, on three threads a core |

That is far harsher than a dense machine, and the first side was less warm. With nothing evicted, or the records every 50 ms, it stayed at one thread a core.

## Idle cores against Solr

One node with 32 clients kept 1.4 of its two cores busy. It waited for batches of 16, so that they could share a read of the cut, which on a single node costs next to nothing. The client was not the limit: it used a third of its cores.
A gateway now waits for no more searches than come in the time of 20 reads. Between machines that is longer than any gathering, so by arithmetic nothing changes there. That was not measured.

| One node on a crowded machine, three turns of 5 s | Searches a second | Cores busy |
|---|---|---|
| Two batches at once, as before; four; eight | 5,500 to 5,700; 6,900 to 7,400; 9,300 to 10,300 | 1.0; 1.2; 1.6 |
| Later and more crowded: as before; the cap, but at least four; no gathering | 2,600 to 3,000; 4,500 to 5,200; 4,700 to 6,100 | 0.85; 1.3; 1.3 |

More batches at once were not kept, since between machines each costs a read's packets. Other work on the cores probably exaggerates these gains.
On a quiet machine the node now keeps 1.7 cores busy, and answers 2.1 times as many searches as Solr, where it was 1.8. Other changes came between those builds.
Full cores would give only 2.5, so the rest must come from a search's CPU. Half of that is ranking, three tenths HTTP and a sixth the loop.

## Not built

- **Fetches on the next batch's calls.** That halves a hub's messages for one more tick, which a tick twice as long also does.
  By arithmetic it saves about 24 of the 175 µs on 64 shards, where 45 are needed, and adds about 19 ms to a fleet whose p99 was already over its target.
- **A fixed tick for small clusters.** Eight clients would get 1,000 answers a second from a tick of 8 ms.
- **A cheaper key check, request id or TLS provider.** They were 2.7%, 1.5% and about 7% of the HTTP thread, and TLS is native already. So the first two did not cause [the loss against 0.4.0](slower-than-0.4.0.md).
- **A second loop for searches.** The loop has a sixth to a fifth of a search's CPU, so it binds at five or six cores.
- **The JDK's usual inlining** gave 342, 296 and 250 µs against 438, 330 and 364, for about 1.7 times the compiler's work. Both sides were still compiling. It deserves a quiet machine.
