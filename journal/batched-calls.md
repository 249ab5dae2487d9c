# One call for a batch, and few hubs

The number of hubs is now fixed, and fetches go through the relays: see [search-tree.md](search-tree.md).

## The problem

On 96 machines a search was 101 messages and 27 ms of CPU, of which 11 were not ranking. [Hubs](hubs.md) were meant to share packets, but hardly did. With one hub for
six gateways, 2,000 searches a second gave each of 16 hubs 125, and so a batch every 10 ms held fewer than two. Each search in a batch was also still a call of its own to
each node, with its own encoding, two timers, a watch for hedging and a lease.

## The roofline

A batch of b searches that asks w nodes takes one round trip to each to rank, and at most one to fetch. So a search is 4w/b messages, 2 more to and from its hub, and a share of one read
of the cut. A message costs the two machines about 135 µs. The batch is the hub's rate times its tick, and both are bounded:

- The tick adds half its length to the mean. Of a p99 of 100 ms it can have about 20.
- A hub pays half of each of its messages, or 0.27 ms a batch for each node. A tick of 0.6 ms a node keeps that under half a core. Its work for each search leaves room for about 1,000 a second.

With 32 nodes and 625 searches a second at a hub, b is 12. That makes 13 messages and 1.8 ms, beside 2.3 ms that the bare trial of a coordinator took for 24 nodes.

## What was built, and what each part gave

Counted in the simulated world, with real indexes, one copy on each node, and searches spread at random over all gateways. A packet is all that one node sends another at one
instant. Reads of the cut are not counted, and nothing takes CPU time, so the times show only ticks and hops. One second each, after three of warming.

| 96 nodes, 32 shards | Searches/s | Messages a search | Packets a search | Most packets/s from one node | Median; p99, ms |
|---|---|---|---|---|---|
| Before (`e48828a`) | 300 | 79 | 79 | 540 | 6; 10 |
| | 2,000 | 83 | 60 | 4,088 | 11; 17 |
| | 5,000 | 83 | 37 | 5,857 | 12; 17 |
| One call a batch, still 16 hubs, and the first form of the tick | 2,000 | 69 | 69 | 4,969 | 8; 21 |
| | 5,000 | 23 | 23 | 4,894 | 15; 26 |
| And hubs by load | 300 | 58 | 58 | 4,400 | 10; 25 |
| | 2,000 | 15 | 15 | 3,879 | 16; 26 |
| | 5,000 | 12 | 12 | 3,707 | 17; 26 |
| **And the tick as it is now** (`5e20c89`) | 300 | 45 | 45 | 3,443 | 12; 26 |
| | 2,000 | 15 | 15 | 3,884 | 17; 26 |
| | 5,000 | 12 | 12 | 3,736 | 17; 26 |

On 48 nodes at 2,000 a second, 48 messages in 27 packets became 15 in 15. So the packets are saved by having few hubs, and the single call saves the hub's CPU, which lets it bear that
many. The price is 5 to 6 ms on the median. The bytes did not change.

**A wrong guess about the tick.** A client that sends one search after another should not wait a whole tick for each, so I scaled the tick by the last batch's size, up to four.
A lightly loaded hub then sent more packets than a busy one, and 16 such hubs more than before the change. Now only a lone search shortens the next tick.

On 24 two-core machines with 8 shards of 1.56 million items, beside 20,000 changes a second, one run each. The later build has the other changes of its day too, cheaper ranking among them.

| | Searches/s, all answered | Calls and replies to search nodes, a search | Cores in loop threads | Median; p99 |
|---|---|---|---|---|
| `e48828a` | 2,000 | 25 | 4.9 | 48; 190 ms |
| With `e05538c` | 5,000 | 3.9 | 4.8 | 54; 155 ms |

In the second run the searches added 17.6 busy cores, or 3.5 ms each, and half of that was on query threads. Each hub had 1,250 a second, since 24 gateways allow four, and used 1.3 cores.

On 48 machines with 25 million items, 40,000 changes and 2,000 searches a second beside an import, one run of five minutes had a median of 47 ms and a p99 of 137. A search was 11 calls and replies
to search nodes, and 2 with its hub. The four hubs were among the busiest machines, at 1.1 to 1.3 cores for 500 searches a second each, half of it outside the process. **So I had put a hub's packets too low:**
they take about 0.4 ms a batch for each node, not 0.27. A tick of 1 ms a node would save a third of them, for 3 ms more of waiting. It was not tried.

I began three alternated runs of both builds as 24 processes each on one shared machine, and gave up: the compilers alone took 12 cores, so the CPU figures meant nothing.

## How many hubs

| Option | Outcome |
|---|---|
| A fixed share of the gateways | Right at one load only. The rows for 16 hubs are this. |
| Hubs report their rate, and gateways follow | True under uneven traffic, but a loop of feedback that lags just when a hub is overloaded. Not built. |
| **Each gateway multiplies its own rate by the number of gateways** | Kept. It needs no message. A busy gateway guesses too many hubs, which is safe, and quiet ones add little to the first hubs. |

The count doubles at 1,000 searches a second a hub and halves at 400. Gateways disagree near those points, which costs packets and nothing else. The order of the hubs no longer uses measured speeds,
only the mark of a slow machine, so they stay put. A machine whose host takes its cores stays a hub until it is marked, which takes a period of the speedometer or more.

## A slow member

A batch is one reply, so one costly search would hold up a dozen. A node therefore gives up on a member after 50 ms, and the hub asks for it again alone, where the queue for costly searches and the
leases apply. That wastes 50 ms, as putting off a costly call already did. A member that throws is treated the same, so a poisoned search cannot fail its batch on every replica.
Letting it run on, and collecting it by a second call, would need state on the node.

A node reports the wait of a batch's first search for all of them. Otherwise admission would take a large batch for a queue.

When a node's few hits may have cut one off, only that node is asked again. Before, all were.

## Fetches: not built

Fetches are nearly half the messages. Two ways to save them were worked out and not built.

- **Riding on the next batch** halves the packets, but hits then wait for a tick, and their reply for the next ranking. Doubling the tick also halves the packets, for about the same delay, with no code.
- **One round** means reading records that are not shown. On the fleet a record took about 70 µs, so even one from each of 32 nodes costs 2.2 ms, to save 0.7.

## Losing a hub

A gateway whose hub failed used to run the search itself. With few hubs that would be dozens of gateways dialling every search node at once, with cold code and no table of statistics. So its searches go to
another hub that is in use, and different gateways pick different ones. Reading the code showed two more faults. A hub that was alive but cut off from the keepers or the shards kept its searches until
they timed out, and now declines them after 300 ms. And hubs were probed with a call that only search nodes answer.

Sixteen real processes on one busy machine took 1,000 changes and about 500 searches a second. A client at each gateway timed its own. Those of the struck node are left out. One run, in which none failed:

| Fault | Slowest search of about 1,200 |
|---|---|
| None | 41 ms |
| A hub frozen for 7 s; killed | 191; 51 ms |
| A keeper frozen; killed | 56; 39 ms |
| The control leader frozen | 63 ms |
| The busiest sender of generations frozen | 72 ms |

The 5 to 10 s and 4% measured earlier on 48 machines included the clients of the struck gateways, and two gateways of 48 are 4%. I did not repeat this test on the older build.

## Searches in the simulator

The index runs on threads and files of its own, so it cannot replay a seed. Only the ranking is replaced, behind `Ranker`, and everything from admission to the fetch is real. Each page is compared with the
views at its cut, which are already checked against the writes. In `searches`, 140 seeds on 12 nodes and 4 on 48 kept every promise, and so did 96 seeds of `random`, `split` and `rebuild` on 5 to 20 nodes.
It found no fault, but caught two planted ones in both seeds tried: a hub that reuses its last cut, and a batch that loses one reply. It missed one that real fault tests found, since it asks for no long pages: those waited for their turn after reading the cut, lost their views in the line, and started over at its end.
**Nothing may wait between a read of the cut and the calls that use it.**

## What is left

- The fleet's median is 54 ms where ticks and hops explain 12. `freshet_query_step_seconds` was added to say where the rest goes.
- Hubs read the cut through a keeper, which waits up to 5 ms for other readers. So few hubs could ask the keepers themselves.
- At 96 nodes a search's calls are 8 KB, most of it the five hits that each node sends. Four would do for all but one search in 200.
- A `Fence` is still a boxed map, and every reply to a client prints the whole cut.
