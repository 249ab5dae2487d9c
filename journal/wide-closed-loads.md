# Closed loads on many machines, and on slow ones

## The problem

[A closed load](closed-loads.md) had run on 25 shards, and was to fill 128. Three real machines [loaded 11,089 items a second](files-in-rounds.md#on-real-machines) against an aim of 16,000, with idle cores on all three.
And building once had no tests against pending groups, lives, collections or upgrades.

## What grows with the fleet

We read the code, and ran a closed load on 384 simulated nodes, of which two were killed. It opened and became whole. No count overflows, and `bench`'s batches stay whole for each shard. Two things were found by reading alone.

| Fault | Change |
|---|---|
| The cluster opened only if every shard answered one look within a second, with two prompt copies. If each of 128 shards misses one look in twenty, one look in 700 passes | A shard that fails is asked twice more (`Rebuilds`) |
| `bench` sent each look to the next gateway, which first had to connect to every node | It keeps to one node while that answers (`Observer`) |

A load machine spends about 22 µs on an item, with its network, and one of six cores has reached 170,000 items a second. Its part of the items is fixed, so a slow one delays the whole load.

## A deeper backlog

A group with text or vectors could have 6,000 units waiting for the index, which is 3,000 items, or a quarter of a second. That bound protects searches, so a closed load and a restore no longer have it.
The heap's bound of about 7,000 items and the target of 1.2 s remain.

Each run had three nodes of two cores, one shard, 1.5 million items, no TLS and its files in memory. Four ran side by side on a quiet machine, in six rounds, and each column is one round. The figures are the seconds until the items were in.

| | 1 | 2 | 3 | 4 | 5 | 6 | Idle cores on the fullest node |
|---|---|---|---|---|---|---|---|
| As before, with 6 batches open | 88 | 69 | 77 | | 69 | 69 | 0.28 to 0.36 |
| As before, with 24 | 90 | 73 | | 75 | 69 | 68 | 0.32 to 0.36 |
| **A bound of four times as much, which the heap's then undercuts** | 82 | | | 68 | 65 | | 0.23 to 0.26 |
| The same, and entries of 4 MiB | 81 | | 72 | 67 | 67 | | 0.21 to 0.26 |
| Twice the heap's bound too, and 48 batches | | 71 | 75 | 73 | | 66 | 0.20 to 0.26 |
| The same, and entries of 4 MiB | | 66 | 73 | | | 66 | 0.17 to 0.21 |

**The deeper backlog gains 6 to 10%.** Larger entries and a still deeper backlog gain nothing that these runs can show, so they were not kept. I had expected a fifth, from the idle cores.
A load of 4 million items with its files on a disk took 18,879 items a second, until every copy was whole. That was one run.

## A slow machine

On 384 real machines, before that change, the median shard was in after 620 s and all but five after 850 s. One took far longer, at 4,000 to 6,000 items a second. Its follower lost 56 to 60% of its time to its host, and the builder was half idle.

To try that, a process of real-time priority took 56% of one node's two cores from the 20th second on, in bursts of 20 ms on average. The runs were as above. Each figure is one run, and the follower's pairs are from two rounds.

| The slow node is | As before | The deeper backlog | With entries of 4 MiB too | Idle cores on the other two |
|---|---|---|---|---|
| The follower | 112, 83 | 104, 78 | 102, 72 | 0.4 to 0.7 |
| The builder | 104 | 91 | 88 | 1.0 to 1.2 |
| The leader | 84 | 81 | 87 | 0.7 to 1.2 |

In two of the leader's three runs the rate rose from 13,000 to 21,000 a second after about 40 s. Probably the node had then been marked as slow, and had handed its shard over.

| Option | Outcome |
|---|---|
| Give the slowest machine the role that has no staging work | That role is the builder's, which is the heaviest. In the same rounds, a shard took about 19,000 items a second with a slow follower, and 15,000 with a slow builder |
| Leave a slow follower out, and let the builder acknowledge | The builder must first copy the store, and then does both jobs. Freezing the real follower forced this, and the rate stayed at 5,000 to 6,000, though there the builder also became the leader. Not built |
| Let a slow builder hand over to its heir | A quarter more by the figures above, less a copy of the store. Not built |
| Move the shard's copy to another machine | A full fleet has no room, and a search replica that moves rests until the load is over |

So the follower is already the best place for a slow machine, and **such a shard still decides when a fleet's load ends.** That follower also led its shard twice, and we did not find out why.

## A second index on a large shard

The load of 4 million items went on to `bench --scenario reindex`, beside 800 changes and 2,500 searches a second. All text was indexed again.
**That took 270 s, or 14,800 items a second,** so by proportion a full shard takes 8 minutes. The machine had far more page cache than a real one, and this is one run.

No search failed once the measurement had begun, and 4,075 were refused in the 30 s of warming up, right after the load. A search took 3.3 ms at the median and 33 ms at the p99.
The scenario's own check failed, since it wants a second index to be as fast as the first load.

The leader was full throughout, and the other two had up to 0.6 of a core idle. It scans staging and builds the pages, which is 11% of its Java samples, and it was still compacting what the load had left.
Scanning on a follower would move part of that, at the price of one more transfer of each row. It was not built.

## Tests

| Against | Test |
|---|---|
| Pending, derived and linked groups, takedowns, lives and collections, under random faults | `ClosedTrafficTest`, in the simulator. 120 seeds on 3 to 7 nodes passed |
| The same with real files, a derived group that is added during the load, and an erasure | `ClosedCollectionTest` holds the shipped copies against an open collection that got the same writes |
| An upgrade that is unfinished, or finishes in the middle of a split | `BuiltOnceTest` |

They found no loss and no wrong answer. They showed that a drain does not end during a closed load, which the manual now says.
A script that was not kept split a shard of 5,000 items under the same traffic and faults. Of 31 seeds, 25 started a replica of the child from files, and 30 passed.
The other missed the 5 s of freshness, because the script's cost of 2 ms a record still held the parent's replicas, in generations that they had begun before it was lifted.
My first script healed the cluster between rounds of faults without waiting for its copies, so it lost two disks of one group, and blamed the product.

## What comes next

- Time both the load and a second index on real machines again.
- The builder still reads about a fifth of the requests, which is up to a seventh of its work. It could ask clients to spare it.
- A builder that becomes the leader stays both.
- The end of a full shard's load waits about 80 s for the builder's copy of the store.
