# A fleet's searches: hubs that take turns, and no waiting for one machine

## The problem

On 75 real machines a search took 82 ms, though a node answered its part in 2 ms. [On 384](where-the-time-goes.md) it took 669 ms, and 30% were refused while the cores were 45% idle.
A search waited 12 ms for its hub's tick, and then made five rounds, each as slow as the worst of many machines. The musts are 50 and 130 ms (median and p99) on 75 machines, and 70 and 150 ms on 384.

## The instrument

`simulate --scenario busy-hosts` stalls each machine as a whole, again and again. Of 384 machines the median one loses 7% of its time, and a sixth lose over a quarter. The fleet of 75 had calmer hosts, and gets a median of 3%.
A round trip takes 2.4 ms without a stall. A packet costs 80 µs at each end, a kilobyte 40 µs to decode and merge, and a ranking 300 µs. Every search has an order of its own, so its ten hits lie in different shards, and every page is checked.

| Release 0.6.0's design, ms | Median | p99 | Tick and cut | Ranking | Fetch |
|---|---|---|---|---|---|
| 75 real machines | 82 | 258 | 19 | 41 | 19 |
| 75 simulated, two seeds | 90; 80 | 161; 167 | 21; 21 | 44; 38 | 21; 19 |
| 384 real machines, 30% refused | 669 | 4,600 | 146 | 363 | 226 |
| 384 simulated, 11% refused | 222 | 1,000 | 30 | 118 | 66 |

So the simulator is right at 75 machines, but for its tail, and too kind at 384. It has no page cache, no compiler and no kernel, and its loop always has a core. **All figures below are simulated unless they say otherwise.** Each is three seconds of 5,000 searches a second.

## The idea: the wait and the packets need not be traded

Packets grow with the batches of the whole cluster, and the wait with the time between one hub's batches. With six hubs and a tick of 25 ms there were 240 batches a second, so one left somewhere every 4 ms. A search just had no way to catch it.

Now the hubs take turns, 4 ms apart, and a gateway hands each search to the hub whose turn is next. The cluster still makes 240 batches a second. A search waits 3 ms, and each of up to 30 hubs has up to 120 ms for one batch, so none is busy.

A hub spaces its turns by the time of day, and each reply gives the gateway the hub's own clock and turn. Clocks that disagree therefore only make the gaps uneven. About 4% of searches come too late, mostly because the hub was stalled, and are handed back for the next hub.

## What each change gains

Each row takes one change out of the finished design.

| 75 nodes, seeds 1, 2 and 3 | Median, ms | p99, ms | Messages a search |
|---|---|---|---|
| **All** | **39; 36; 35** | **79; 86; 67** | 6.9 |
| Six hubs with ticks of their own | 52; 58; 53 | 167; 154; 114 | 6.3 |
| The cut read through a deputy, and not from all keepers at once | 42; 41; 41 | 94; 102; 79 | 7.0 |
| Five relays, which fetch too | 43; 44; 42 | 100; 100; 81 | 7.6 |
| Hedging at four times the median, checked every 20 ms | 39; 36; 37 | 91; 87; 77 | 6.9 |
| Replicas chosen without their lateness | 39; 38; 36 | 92; 108; 77 | 7.0 |

The bar was not put back, since the simulated ranking cannot use one. On real machines, leaving it out had taken 5 to 9 ms off the median, for a quarter more ranking. `991231bf` is the last commit that has it.
A simpler merge of hits, and fetches that wait only for their own nodes, were not timed apart.

The 75-node rows were run with hedges at 1.5 times the median and lateness weighted by ten. The kept values are 1.75 and six.

| 384 nodes | Median; p99, ms | Messages a search |
|---|---|---|
| **The kept design,** seeds 1 and 2 | **64; 142 and 66; 142** | 38 |
| Without early hedges and without lateness, seed 2 | 88; 188 | 37 |
| Slots of 2.5 ms, seed 2, against 70; 155 on that build | 66; 150 | 48 |
| 1,000 nodes, for one second, on an earlier build | 71; 168 | 65 |

No search failed in these runs. At 1,000 nodes the busiest node had 3,600 search messages a second, no more than at 384. The values were tuned on these same two seeds.
At 10,000 searches a second, 75 nodes are short of CPU, and take 102 to 123 ms at the median. That rate was not timed at 384.

**On 75 real machines** with 20 million items, four windows of the new design had medians of 43, 50, 58 and 43 ms and p99s of 119, 130, 161 and 108, on 57 to 62 cores. Before, the median was 70 to 85.
Slots of 2.5 ms gave 39 ms for two more cores, and slots of 6 ms gave 52. Early hedges and lateness made no difference there that the hosts' noise did not hide.

## Hedged relays, or hubs that ask every shard

| 384 nodes, seed 2 | Median; p99, ms | Ranking | Fetch | Messages a search |
|---|---|---|---|---|
| Hubs ask all 128 shards, and fetch | 100; 210 | 56 | 27 | 25 |
| Hedged relays rank and fetch | 76; 145 | 34 | 25 | 27 |
| **Hedged relays rank, and each gateway fetches its own hits** | **66; 142** | 35 | 13 | 38 |

A hub that asks every shard spends over 40 ms of its one loop on a batch. Raising `MOST_DIRECT_CALLS` gives that design. A batch's hits lie on a hundred nodes, and one search's on ten, which is why the gateway's fetch is quicker.

That fetch costs 20 packets a search at any size. Switched on with relays on 75 real machines, it doubled the messages, took 20 more cores, and gave 72 to 79 ms. On 132 simulated nodes it overloaded a shard that had lost a copy. So it begins at 96 nodes to ask, **where it has not run on real machines.**

## Choosing a replica

Most calls to a machine that loses a third of its time are quick, so a caller needs hundreds of calls to tell it from a good one. With 30 hubs and hundreds of relays, none has that many. So each node measures how late a timer of 20 ms runs, and reports the mean in its replies.
A caller adds six times that to the time of its own recent calls, and asks unused replicas every 6 to 12 s.

## What failed

- **Choosing the hub by its batches' time** herded the searches. A hub that was skipped doubled the next one's batch, which made that slow in turn. Hubs got from 40 to 1,400 searches a second, and the median was 55 ms in place of 41.
  A hub now keeps its turn up to 1.5 times the median. When a zone froze, one hub with an old, good report still drew four hubs' searches, and 110 failed. So a handicap passes searches to the next hub and no further, and a hub with a line hands searches back.
- **Hedging still earlier,** at 1.25 times the median and 1 ms, was worse at 384 nodes: 77 and 161 ms against 70 and 155. It doubled the hedges, and the budget began to deny them.
- **A hub's limit of open searches** assumed an even stream. A burst that found no turn waited a whole period. A hub may now have open its share of half a second of the shards' work.
- **A search that was checked against its turn, and joined the batch a task later,** sometimes waited a whole period. It now joins at once.
- **Thirty hubs made a sudden start worse,** since every gateway shook hands with every hub at once. Gateways now connect while they are idle.
- I first blamed a stall of two seconds on the hubs. The simulated cluster was so young that it outgrew its word statistics every moment, so the scenario's searches are now sorted, and not scored.
- Letting likely hits' records ride with the ranking was worked out and not built. One record from each of 128 shards costs 9 ms of CPU, a third of the ranking, and 30% of searches would still need a fetch.

## What is left, and the traps

This list is as it stood then. [The next entry](sharing-a-fleet.md) mends its first two points, and removes the gateways' own fetches.

- **A frozen zone fails `uneven` wherever there are relays. Mend this first.** With seed 1, 1,119 searches were refused in 3 s on 123 nodes, and 5,987 failed on 300. The slowest took 2.2 and 2.5 s, against a limit of 1.5. No answer was wrong, and 78 nodes pass.
  The earlier design [passed on 192 nodes](searches-in-a-fault.md), so this is probably a step back. On 123 nodes the hubs refused, after calls to some shards had grown to 200 to 400 ms.
  Three guesses are untested. Hubs and relays now lie on many more shards, also on those that have no core to spare without a zone. Hundreds of relays must each find the frozen nodes. And a hedge for a relay costs all its calls, which the budget cannot pay for a third of the relays.
- **The first half minute refuses searches** on real machines, after a load and after a restart. Hubs are spared the ranking, so they are the coldest replicas, and they were among the slowest to serve a hedge. The simulator's nodes are all warm here.
- Without a fault, `uneven` on 300 nodes had a p99 of 102 ms. Its slowest search took 427 ms beside a frozen relay, and 348 beside a frozen hub. On 78 nodes a frozen zone cost 944 ms.
- Sockets and TLS are still on the loop, and a search's fixed cost on a node is untouched.
- No cluster of mixed releases has run wide searches. Before `upgrade finish`, gateways keep to their own hubs, of which there are six as before.
- A run of 384 nodes takes minutes for each simulated second. Two seeds differ by more than most settings do.
