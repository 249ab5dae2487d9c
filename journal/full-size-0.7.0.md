# The full size on 0.7.0

[The question](fleet-runs-0.7.0.md#the-full-size) was whether 384 machines hold 900 million items and meet Quillmarket's musts. They hold them, and every answer was right. Of the musts for speed, only the import's was met.
[The manual](../docs/sizing.md#900-million-items-on-384-machines) has the figures, and this entry has their causes. The run took 899 core-hours, and its rehearsal on six machines took 2. No budget was left to repeat it.

| | 0.6.0 | 0.7.0 | Must |
|---|---|---|---|
| A search: median; p99, ms | 669; 4,600 | 166; 449 | 70; 150 |
| Searches refused | 30% | 0.4%, all in the first ten seconds | None |
| Freshness: median; p99, ms | 1,036; 3,100 | 418; 1,123 | 150; 400 |
| 200 million bulk rows | 31 minutes, by their rate | 14 minutes | 15 |
| First load | 27.8 minutes | 24.6 minutes | 20 |

These are two single runs on different days. The hosts took 13% of the machines' time in both.

## My wrong guess

The simulator had given 72 to 81 ms for 384 nodes, and 291 real machines with small shards had given 62. So I expected about 90 ms, and measured 166.
Neither trial had full shards together with 128 of them. **A fleet of full shards with few of them, or of many small ones, does not predict this one.**

## Searches: the fleet is full

| Cores, of 768, in the 14 minutes | Running | Waiting for a core |
|---|---|---|
| Query threads, 220 µs for a search and a shard | 141 | 265 |
| The loops | 72 | 73 |
| Reading staging's rows from the disk, on the leaders | 35 | 94 |
| Other workers; compaction | 22; 13 | 58; 22 |
| The rest of the nodes | 40 | |
| The kernel and the tunnels, outside the nodes | 105 | |
| Taken by the hosts | 103 | |
| Idle | 239 | |

In the gateways a search took 157 ms at the median: 25 until its batch began, 86 to rank and 37 to fetch. A node served a call in 4.7 ms on average, but 2.4% of the calls took over 25 ms.
That is three in each round of 128, so every round waits for a hedge or a slow call. The longest wait for a query thread that a search met was 33 ms at the median.

- Slow calls came about evenly from machines that lost over a quarter of their time, from sound machines that were over half full, and from the rest. So moving work off the slow machines only moves the tail.
- Leaders had three times the slow calls. Each read 19 MiB a second from its disk, which is 8 KB for each written row, on threads that go before searches. [Two remedies](cold-rows.md) are untried.
- We guessed that the import was therefore a large part of the tail. A step without it was no faster, but it ran four minutes after a restart and beside a repair, so it settles nothing.
- With half the searches, a search still took 113 ms.
- The ranking's profile is flat, and bound by cache misses. No method has over 6%, apart from the accesses to mapped memory.
- At 10,000 searches a second the fleet answered 5,003. So **5,000 is its capacity,** although a quarter of its cores are idle then, because its weakest shard sets it.

The musts would need about half the CPU for a search and a shard, or smaller shards. A bar from a first wave saved a sixth of the ranking at 25 shards, and was deleted for its round. It might pay at this size.

## Changes

A shard queued and committed a write in 11 ms. A gateway's write took 89 ms, and a batch was acknowledged after 202 ms, since it [waits for its slowest shard](slowest-shard.md).
The usual timing then adds two searches of this fleet, which is why it gives 418 ms where the direct one gives 201.

In the first ten seconds of the results pages, probes took up to 11.4 s, and 10.1 s when they were timed directly. Acknowledgements stayed under 1.2 s, and searches took up to 8 s.
So the probes probably waited for their own searches, while the code for facets was being compiled. We did not prove that.

## The load: one machine took nine minutes

The median shard took 10,600 items a second, where a fleet of 25 shards had taken 21,000. Half of the shards were in after about 650 s, 123 after 836 s, and 127 after 956 s. The last took 1,435 s.
The cluster opened 25 s later, and was whole after another 19 s.

The last shard's acknowledging follower lost 56 to 62% of its time to its host, while the builder was half idle. That machine was marked as slow, and still led the shard at least twice. We did not find out why.
I paused it for 100 s. The builder then copied staging's store and became the leader too, and the rate stayed at 5,000 to 6,000 a second. After 60 s the controller began a staging copy on another full machine, which it dropped when the machine woke.
So the pause gained nothing, and may have cost a minute. [The follower is already the lightest role](wide-closed-loads.md).

Some load machines sent a tenth of their rate for the first 90 s, while their hosts gave them memory. Touching the heap beforehand avoided that for the traffic.

## The faults

**One repair refused a third of all searches.** The emptied machine took both staging's store and the index from its shard's leader, since the other peer was slow. The leader sent 65 to 70 MiB a second and read 110.
For 160 s the two remaining machines kept up, with calls of 35 to 140 ms. Then their hosts took more, they could rank only 2,500 to 4,000 searches a second together, and admission refused the rest for the whole fleet.
Another machine had been killed ten seconds earlier, and I first blamed that. Its shard's calls stayed under 30 ms.
A copy that slows down for searches [did not help](fleet-runs-0.7.0.md#a-copy-that-yields-to-searches) on three machines.

The zone that was cut off held the emptied machine, whose copies began again from nothing. After the kill of all they began a third time, and took 5.5 minutes from one slow peer.
So the figures for the zone include that overload. Its worst freshness and its slowest search came while the partition spread, which took 9 s.

**After the kill of all,** the median machine opened its index 21 s after its start, and took requests after 32 s. The slowest took 47 and 57 s, and every search needs the slowest shard.
The optimising compiler then took over 200 cores for the rest of the run, and the fleet answered about 1,200 searches a second. Four minutes after the start it refused next to none.

## What I would do next

1. Let a copy go on from where it was.
2. Give a shard that is short of a machine, or has a slow one, a fourth search replica on an idle machine.
3. Read bulk rows behind searches, and in one page each.
4. Take a slow machine out of a closed load altogether, with a spare in its place.
