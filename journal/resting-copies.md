# A load at the pace of the best two copies

## The problem

[At the full size](where-the-time-goes.md) half of the shards had been loaded after 19 minutes, and the last after 28. Bulk rows wait for a search replica that is behind, so each shard went at the pace of its slowest machine.
Followers that fell behind had their staging store copied 21 times, and three of those copies expired.

## The options

| Way | Outcome |
|---|---|
| Never wait for a third replica | It then scans staging for the rest of the load, which costs the leader more than it saves. That is why bulk rows wait |
| Always let the leader's replica rest | By arithmetic on a real profile it gains 26% while the rows come. Copying the files afterwards takes half of that back, and a slow follower would still set the pace |
| **Let a third replica rest once it has cost more than a copy would** | Kept |

`Rest` adds up the time for which bulk rows wait for one replica alone, and forgives a fifth of the time that passes. At 8 s the replica rests. So does one that would need a scan.
That happens only while the leader says that the shard takes a load (`LoadWatch`), and while two other replicas are at work. So the cut stays on two copies.
A resting replica reserves the memory that its peers' indexes take. When the load has paused, it starts from a peer's files.

The index is over two fifths of a machine's work, so a slow machine whose replica rests keeps up as a staging follower too.

Two more changes serve the same end.

- **Bulk rows go through the gateways that have idle cores.** Replies carry `Freshet-Busy-Percent`, and the Java client and `bench` weigh their choice by it. On three real machines HTTP took 9% of the leader and 12 to 13% of the followers. All three were nearly full, so little moved.
- **A copy of a staging store is written as sorted tables,** and its receiver reminds the source while its own disk is busy. A source forgets a copy after 30 s without a request. I take a stalled memtable to be what made those copies expire, but no log of that run proves it.

## Measured

Three nodes had one core each, and the third was stopped for 15 of every 35 ms. This is one run of a million items.

| | Items a second |
|---|---|
| In the 20 s before the third replica rested | 5,050 and 5,300 |
| In the minute from 10 s after that | 9,600 to 10,150 |

The nodes were still compiling at first, so this overstates the gain. The copy then took 20 s. Neither of the other two changes was timed by itself.

## What went wrong

In that run the leader turned to another assembler, which knew nothing of the rest, and the replica fetched files in the middle of the load. A replica now says that it has rested, and a rest outlasts its reason by 3 s.

The first version waited two minutes for any source that was slow to send a page. `BadStoreTest` showed that a repair then never turned to its other peer. Only a source that has already sent a page gets more patience now.

## Left

- On 75 real machines with 20 million items, one replica rested, about a minute into the load. Another shard stayed at half speed to the end, and why it did not rest is not known.
- A leader that is only a tenth slower than its followers never rests, though that would pay in a long load. The fifth was chosen by arithmetic.
- If a second machine turns out slower than the resting one, they do not swap.
