# One fixed tree for a fleet's searches, and a bar across shards

The bar is gone, and there are now up to 30 hubs: see [hubs-take-turns.md](hubs-take-turns.md).

## The problem

On 300 machines a search took 53 messages at 2,000 a second, and 70 at 5,000. A hub fetched its hits directly, a packet for nearly each, so it bore only 250 searches
a second. Hubs therefore doubled with the load, batches stayed small, and each batch still cost every shard a call.

## The bound

With h hubs, a tick t and s shards, a second has h / t batches, each of at most 4 (s + √s) messages. For six hubs, 25 ms and 128 shards that is 134,000 a second at any rate,
beside two for each search between its gateway and its hub. A hub itself has 4√s for a batch.

## What was built

- **Two hubs for each copy of a shard.** What a cluster can rank grows with its copies, and not with its shards. The gateways' guess of the rate is gone.
- **Fetches go through the relays.** A relay's group is a fixed range of shards, so both rounds use the same links. Relays begin at 25 nodes to ask, and not at 49.
- A relay joins the replies that have no hit left into one.

These landed together, and were not counted apart. `simulate --scenario searches --seed 1`, one second, with the reads of the cut:

| | Searches a second | Messages a search | Most calls and replies to replicas at one node, a second |
|---|---|---|---|
| 384 nodes, before | 7,772 | 110 | 13,794 |
| 384 nodes, the fixed tree | 7,849 | 11.5 | 1,906 |
| 1,000 nodes, with the bar too | 19,987 | 19.4 | 4,434 |

The simulator's hits come from a few hot items, so it fetches from fewer shards than viewers would. The bound at 384 nodes and that rate is 19.

The price: a quiet fleet has six hubs where it had two, and so smaller batches. A hub has 1,700 searches a second at 10,000, all on its loop. **Its CPU on a real machine was not measured.**

## A bar

Ten hits come from at most ten shards. Now one relay's shards rank a batch first. If they fill a search's page, its last key goes to all other shards, which leave out what is worse. That is exact, since
the page is already full, and it adds no message. It adds one round trip through a relay, so a search that is alone in its batch goes without. Of 128 shards 12 go first, and each other has about 0.8 hits above the bar.

| Other ways | Why not |
|---|---|
| Guess: take the first wave's fifth hit, and ask again if too few pass | Half as many hits pass, for a second path that is seldom run. Not built |
| Remember the bar of the same search | [Tried before](sections-and-tiers.md#repeated-searches-always-rank), and gained nothing |

Mean µs on one of 128 shards, in one process on a busy machine. The bar was made from the shard's own hits, so that 0.6 or 0.7 passed, and 1.8 of a sorted search.
Both sides had ranked each search once before, which flatters them.

| | No bar | With it |
|---|---|---|
| Viewers' words, 3 million items | 126 | 94 |
| Sorted | 74 | 61 |
| Vectors; the records that they read | 176; 2.9 | 153; 0.55 |
| Words, 47,000 items | 55 | 49 |

The guess was that a bar would halve the ranking. It saves the exact scores, but not the dictionaries, the whole fields or the intersections.

## Not built

- A shard's set-up is still about 40 µs at the median, spread over dictionaries and small objects. Planning at the hub would save a third at most.
- The cut was still a map, and searches had carriers of their own. It is now an array, and [`Rpc` carries](detours.md).
- Replicas are still chosen by their recent times and open calls.
