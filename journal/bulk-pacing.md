# Pacing bulk rows beside live edits

## The problem

Ten million bulk rows must not stand in front of a takedown. Priority alone cannot do that: a generation
holds everything up to its sequence, so a live edit waits for every row that entered the log before it.
The only place to hold rows back is before the log, and the question is how many to let in.

## Why the window adapts

A changed score costs the index about a microsecond, and a new item with its text a hundred. A fixed
window is either slow for the first or ruinous for the second. So the leader times its rows to the cut,
and grows or shrinks the window towards a target. It cannot simply count admitted rows.
Rows that lose to newer values take no sequence, are never released, and would have closed the window
for good. Only rows that changed something count.

## Tuning

3 nodes of 2 cores on a quiet 8-core machine, 4,444 live changes and 100 queries a second, scores loaded
as fast as they are admitted. Each line is one run's phase of about 20 s after at least 45 s of load, on
150,000 items (the first: 40 s, on 200,000). The p99 of 220 probes is a rough figure.

| Window | Target | Worst source, median / p99 | Rows a second |
|---|---|---|---|
| All in one entry (`baseline`'s rule) | 110 ms from apply | 259 / 633 ms | 95,000 |
| A third in each entry | 60 ms from apply | 96 / 284 ms | 114,000 |
| The same | 45 ms from apply | 54 / 145 ms | 19,000 |
| The same, and rows hurry their generation | 45 ms from apply | 151 / 376 ms | 144,000 |
| The same | 50 ms from admission | 121 / 267 ms | 125,000 |
| **The same, least window 384** | **38 ms from admission** | **82 / 218 ms** | **126,000** |

- **Small parts were faster, not slower.** The expectation was a trade of throughput for freshness. But a
  whole window in one entry moved through the stages as a lump, with the others idle meanwhile.
- **There was a cliff.** Generations without a takedown close every 50 ms. With a target below that, the
  wait for the generation alone looked like congestion, and the window fell to its floor. Bulk rows now ask
  for the 20 ms period that takedowns get, and the floor is three times higher.
- **Timing from the apply step missed most of the queue.** With the cores nearly full, the commit was the
  slowest stage, and the pacer did not see it.

## On a fleet

The target of 38 ms was less than a fleet's quiet round, so the window stayed at its floor: 25,000 rows a second on 8 shards. Five
million rows in two minutes on 16 shards are only 104 rows a shard in each [tick](commit-tick.md).

- **The target is now twice the shortest delay that the leader has seen, plus an allowance.** The first version used a running mean of the
  delays at times with few bulk rows. It was meant to follow a noisy fleet, but on three nodes that were still compiling, freshness p99 beside a bulk load rose
  from 190 to 251 ms to 263 to 390 ms, and the rate fell from 87,000 to 134,000 to 63,000 to 92,000 rows a second. The likely cause is that the mean
  learned the compiler's pauses. That build also held parts of up to 512 rows for the tick, which is about the size that three nodes settle at.
- **A job keeps a window of 768 rows** unless changes are 150 ms later than the shortest. That is a request of 256 rows in each tick, or 6,400 a
  second a shard, and it rides in an entry that live writes have paid for. Larger parts do not wait for the tick.
- **Rows yield to searches.** The delay to the cut says nothing of searches that wait for a core. A node whose calls wait 5 ms on average tells its
  shards' leaders, which [slow down](bulk-turns.md#what-else-a-flood-cost). Stopping altogether would starve a job on a cluster that is always busy.
- **A fan-out may pass a window that bulk rows have filled,** by 768 rows. Otherwise each of its steps waited for a release.
- **A job that has been alone for 20 s may queue 1.2 s deep.** In a first load on 16 shards, 12 had nothing to do while the sender's open batches waited for
  the others. A deeper queue carries a shard over its pauses, and cannot help if one thread's indexing is the bound. The first live write after such a silence waits that long.

## Winning the rate back

Warm, on three nodes, allowing 30 ms was timid: 82,000 to 90,000 rows a second at a freshness p99 of 119 to 155 ms, where 0.2.0 loaded 170,000 to 262,000 at 157 to 176 ms on the same
four machines. Allowing 55 ms (`369006b`) loaded 138,000, 143,000, 186,000 and 53,000 rows a second, at a p99 of 238, 226, 217 and 292 ms, and was taken back at the time.

The guess was then that rows had become dearer. But the nodes left 2.5 of their 6 cores idle, and the staging side's profile was flat. A generation closes every 36 ms, where bulk rows used to hurry it to 20, so
the wait for it used up the whole allowance, and the window stayed near its floor. One cluster of three nodes and 100,000 items then ran five rules in turn, 15 s each, three times over, beside
4,444 changes and 100 searches a second. It shared six cores with its load, on a busy machine. A star marks a turn in which searches were reported to wait, which halved the rate.

| Rule | Thousand rows a second | Freshness p99, ms |
|---|---|---|
| 30 ms | 71; 88; 79 | 345; 244; 156 |
| 55 ms | 149; 152; 160 | 236; 223; 210 |
| 55 ms, smaller steps, and rows hurry their generation | 167; 177; 120* | 320; 300; 268 |
| An allowance of 30 to 100 ms that shrinks after each delay over 120 ms | 79*; 159*; 152 | 250; 287; 237 |
| 80 ms, smaller steps | 184; 92*; 95* | 369; 348; 386 |

Neither clever rule beat the plain one, so the allowance is now 50 ms. Three later runs of that code on the same cores did not confirm it. The machine ran two or more threads for each core for much of that time,
searches waited throughout, and the job ended at 4,000, 18,000 and 30,000 rows a second, with a freshness p99 of 0.5 to 1.0 s. [Performance](../docs/reference/performance.md) has the figures from a quiet machine.

The same sweep on a quiet machine, with 12 s of warm-up, showed nothing about the rules. All of them loaded 13,000 to 72,000 rows a second on full cores, while 0.2.0 loaded 104,000 to 137,000. Today's nodes need
much longer to warm up: in another such run the compiler still had 31% of their CPU. Those runs did show that one report of waiting searches cost half a minute, at a recovery of 12% a second. So a lone report now
takes only a quarter, and the recovery speeds up.

**The delay to the cut does not protect a fleet's searches.** On 24 machines at 2,000 searches a second, with an allowance of 30 ms, a flood ran at 13,800 rows a second a shard, five times what the goal needs.
Each second's worst freshness meanwhile was 220 to 850 ms, against about 190 afterwards. So beside many searches a shard now takes 4,000 rows a second, which loads 10 million rows on 32 shards in 78 s.

## What is left

The shortest delay is never forgotten while a leader lasts. If the network becomes slower for good, its job stays at the least windows.
