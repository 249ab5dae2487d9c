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

## What is left

The target is absolute. Where a commit and a release alone take 20 ms, as between distant zones, the window
stays near its floor, and a shard loads about 10,000 rows a second. A target relative to the quiet
latency would fix that, but needs a quiet moment to measure it in, which a running job never gives.
