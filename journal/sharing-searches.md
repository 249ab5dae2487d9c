# Sharing a cluster between a flood and everyone else

## Costly searches

### The problem

Beside 96 connections that sent searches of 100 words, half of the viewers' short searches failed. [Admission](no-collapse.md) shared by kind of search, but:

- A kind knew neither the API key nor the length of the text, so a flood could stand in the viewers' own line.
- All kinds had one limit. The flood's long waits took it down to eight turns, which the flood held for seconds each.
- On a node every costly search first ran for 50 ms in the line of the quick ones, and was then put off and begun again.

### Options

| Option | Verdict |
|---|---|
| A limit for each API key, and fair queueing by key on the nodes | The cleanest. But a batch would have to hold one key, so a fleet with many keys would lose its batches. And a hundred keys would each have the limit's floor. Not built |
| Threads of low priority for the flood | They would also yield to indexing, and slow a cluster whose usual traffic is costly. It proved needless |
| **Two limits at the gateway, and three lines on the node** | Chosen |

Kinds that take a node 15 ms or more have their own limit, and so do kinds that have had no answer yet. The gateway marks each search with its line: *heavy*, *crowd* (many cheap ones of one kind) or *prompt*.
A kind that asks for little beside another of its class is always prompt. A node gives a line that has less than half of the turns one more thread, so a prompt search begins at once. Batches never mix lines.

A heavy search says how long it is expected to take, and is put off only at four times that. So costly searches now use every core, and are not begun twice.

**A wrong guess:** I first trusted the first two searches of an unknown kind, and called a kind a crowd from its 16th open search. Both split an ordinary burst into two batches, as three tests showed. A crowd must now last 50 ms.

### Measured

One node of two cores with 100,000 items and no keys, 100 short searches a second, and 96 flooding connections for 10 s. One run of each build on a busy machine. Without a flood the p99 was 7 to 11 ms.

| The flood | Before: failed of 1,000; median; p99 | After | The flood's answers, before; after |
|---|---|---|---|
| 100 words in the viewers' own kind | 552; 64 ms; 5,006 ms | 0; 1.4; 12 | 326; 378 |
| Typos, a facet of 1,000 values and a deep page | 445; 191; 3,413 | 0; 1.5; 19 | 147; 117 |
| Nine words, counted, of about 1 ms | 0; 42; 95 | 0; 1.7; 15 | 20,888; 24,341 |
| Two words | 0; 4.8; 17 | 0; 3.9; 14 | 74,902; 77,536 |

The parts went in together, and were not timed apart.

## Thousands of new connections

### The problem

A node that answers 6,400 searches a second got 30,000 over 8,000 new TLS connections. Freshness p99 was 11 to 18 s.
Even `/health/live` on an open connection took 0.5 to 2 s. The HTTP event loop never idled, so the queue was in the sockets, where it is served in order. The query threads kept up with what was read, so admission saw no overload.

### What was tried

Each row adds to the last. These are single runs on a machine whose speed changed threefold meanwhile, so only large steps mean anything.

| Step | Freshness p99 | What it showed |
|---|---|---|
| None | 11.2; 12.1; 18.3 s | |
| Refusals beyond 1,000 a second are held for up to 5 s. New connections wait in the process, newest first, 16 for each turn | 9.9 s | Few searches were refused at all, so there was little to hold. [An earlier attempt](first-minute.md#a-true-flood-of-searches) failed for that reason too |
| The gateway measures the queue in its sockets, and sheds the most frequent kinds while it is long. At most 256 handshakes are open | 2.8; 1.6 s | A connection that came in the middle of the crowd waited for over 15 s |
| Handshakes go by the length of the turn again, up to 1,024 at once. A crowd of them starts the shedding at once. HTTP gets a higher priority than the query threads | 2.8 s, at a third of the speed | That connection waited 6 s. From the eighth second, no change took over 0.6 s |

The queue's length is the number of searches that were read while one waited, by the kernel's time of its arrival. That needs no threshold in milliseconds, which a pause would pass too.

### On a quiet machine

`52bfff5f` and `d2d002cb` ran in turn, three times each: one node of two cores with 100,000 items, 800 changes a second, and for 25 s about 16,000 searches a second over 8,000 new TLS connections. Every run passed its checks.

| | Before | After | Must |
|---|---|---|---|
| Freshness p99, s | 27.5; 26.5; 26.8 | 2.9; 1.7; 2.9 | 1: **missed** |
| The slowest change, s | 28.8; 26.6; 27.6 | 9.6; 6.8; 5.6, each in the first second | |
| The slowest change from the twelfth second on, s | 20.1; 17.8; 17.4 | 0.50; 0.38; 0.40 | |
| Answered a second | 1,768; 2,767; 3,092 | 1,578; 1,998; 1,777 | 80% of the capacity |
| Answered a second just before the flood, with 64 at a time | 742; 1,568; 1,767 | 1,404; 1,759; 1,542 | |

The node had no rehearsal and only 46 s of traffic, which was a mistake: it was still compiling, so the last row is far below its capacity, and the share of 80% is **not shown**.
The new build answers about a third fewer than the old. It spends time on 1,400 refusals a second, where the old made under 300 and let the rest wait in the sockets. It may also shed more than it must.

## What is left

[A later entry](floods-and-restarts.md) takes up the first two points.

- The flood's first ten seconds, in which the handshakes fill the HTTP thread. Next: do them on another thread, and warm that code in the rehearsal, which opens few connections.
- The flood's answers. Next: measure on a warm node, and try a longer queue in the sockets (`SAMPLES_IN_A_FLOOD`) and longer holds. Beware that `bench` needs over a core for the flood, and hides the node's limit if it has only two.
- A new connection from the flood's own host, opened while the crowd arrives, waits for the handshakes that came after it. Nothing tells it from them before its handshake.
- A gateway learns a kind's cost by itself. If a flood is spread thinly over hundreds of gateways, only the hubs see that one key asks for too much, and they do not get searches with large pages.
- A flood with many keys is shared out by key, so it takes as many shares.
