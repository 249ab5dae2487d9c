# Searches on a fleet: batches, hubs, and where the CPU went

The hubs described here were later made fewer, and their batches single calls: see [batched-calls.md](batched-calls.md).

## The problem

Every search visits every shard. On these machines the network is tunnelled through the same two cores, so a packet is dear. 0.2.0 on 48 machines
spent 43 cores on 40,000 changes a second, and 13 more on only 300 searches: **44 ms of CPU a search**, for a few milliseconds of ranking.

## The roofline

[Pruned ranking](postings-of-our-own.md) takes about 0.2 ms for a million items, and its roofline is 0.045. So 25 million items are 5 ms a search, or 10 of the 96 cores
at 2,000 a second. The messages are the rest: a search makes a call and gets a reply for each node that ranks, then more to fetch the hits,
and at low rates each goes in a packet of its own. The count of packets can only fall in two ways: fewer nodes to ask, or more calls in a packet.

## The options

| Option | What it gives | Outcome |
|---|---|---|
| Fewer, larger shards | A search asks 16 nodes, not 48 | Kept: [fleet-layout.md](fleet-layout.md) |
| Each gateway batches for itself | At 2,000 a second over 48 gateways, a gateway sees one search in 24 ms. A batch would have one member, or be late | Not enough. `11800e2` is the last commit that routes directly |
| Tell clients to use few gateways | The same batches for nothing | A load balancer spreads evenly, so the default would be slow. Not built |
| **Six gateways hand their searches to one hub, which sets off a batch every 10 ms** | One more hop, and six times the batch | Kept, `a517051`. A gateway whose hub fails runs the search itself |

Hubs were **not timed against direct routing on the same machines**. The case for them is the count of packets above.

## The steps

48 machines, 25 million items, TLS, 40,000 changes and 2,000 searches a second offered, no import. One run of 30 to 45 s each. Every step also
held other work on the tree, so a row says what was found, and not what one change gained.

| Commit | Answered a second | Freshness p99 | Search p99 | What the profile showed |
|---|---|---|---|---|
| `c6914d2` | 1,689 | 4.3 s | 2.7 s | 58,000 major faults a second. Reading ids from records was 22% of the samples, and the records did not fit in memory. [Packed records](packed-records.md) moved ids into columns. |
| `f44808d` | 1,481 | 968 ms | 1.2 s | One machine lost 0.7 of a core to its host. It kept losing and regaining a leadership, and every search waited for it. A leader that keeps failing now waits its turn. |
| `bbf674d` | all | 540 ms | 297 ms | Hubs ranked, led shards and merged at once, and were the busiest machines. |
| The same, query threads at nice 5 | all but 42 | 725 ms | 540 ms | **A wrong guess.** It should have put writes first. Both got worse; probes are searches too. Dropped. |
| `261cabf` | all | 240 ms | 107 ms | Hubs are spared the ranking and lead no shard. Placed afresh. |

## Where it stands

At `261cabf` the changes alone keep 24.9 cores busy, and the searches add 27.4: **13.7 ms a search**, a third of 0.2.0's, and nearly three times the ranking alone.
Query threads are 16.5 cores of that, and most of the rest is the loop threads and the kernel's packets: a search is still 45 messages of its own, and 56 with all others counted.

A change costs 622 µs, of which 240 are outside the process. Compressing cold tables alone was taking 4.2 cores.

## What failed on 96 machines

- At `ec44c69`, with 640 connections of bulk rows, one batch was refused for 120 s and the load gave up. A slow shard was at its least bulk rate. We put it down to a lottery: refused batches
  get no place in a line, so one can lose every time. No answer was wrong. It is not mended.
- The next run was started from the same change number, because the run that gave up printed none. Its final check found the first run's bulk rows, of version 3.6 million
  (45 s of warm-up at 80,000 a second), where it had written 2.4 million (30 s). The higher version had rightly won. That run's figures were thrown away.
- At `ed102a0` the flood gave up again, on another shard, and **all ten load processes gave up on that one shard**. That is too regular for a lottery. Its leader was a weak machine
  (its rehearsal made a sixth of the writes that it had made at its start before) that was not marked slow, had been given a further copy of another shard, and at times did not answer. Its thread that drains the
  overlay ran at nice 12. A guess, untested: on a machine with no idle time that thread starves, the copy falls behind, and the shard throttles. The run after it, which replayed the
  same numbers to get past them, again found the flood's rows at just the version that was predicted.
- Full traffic at the moment of ready broke the 5 s on 48 machines (12.4 s), where three nodes take 0.6 s. A rehearsal compiles the paths of a cluster of three. It opens no
  connection to a peer or client, and runs no hub. The load's own JVMs were cold as well. Which of these it was is not known.
- Twice the machines and items do not keep what 48 do. A search there is 101 messages against 56, and 27 ms of CPU against 14, as expected. But at the same 55% of the cores, 2.3% of 2,000 searches
  a second failed and freshness p99 was 1.1 s, and no more than 2,400 a second were answered. Three machines were marked slow, and a search waits for the slowest of 32.

## What to try next

1. One round for a search, where there are two. The fetch is a further wait, and further messages.
2. Copies of a shard that share a machine with few hubs' other shards, so that a batch goes to fewer nodes.
3. Find why one shard refuses bulk rows for minutes. Look at the priority of the drains first.
4. Rehearse hubs, and connect to the peers, before a node is ready.
