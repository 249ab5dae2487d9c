# The JVM on two cores

## The problem

The first runs of the fast index kept up with 53,000 changes/s, yet p99 freshness was over 2 s at 36,000.
CPU by thread showed why: 80 s after start, the JIT compiler still took 40% of a core on each node, and
the collector 16%. On two cores, that is a quarter of the machine, in bursts.

## Method

Runs on the shared development machine differed by 30% and more, which hid every effect. So each of the
three nodes of one run got different flags, and was compared with its neighbours under the same noise.
All are single runs: 200,000 items, 35,000 changes/s.

| Tried | Result | Kept |
|---|---|---|
| Default inlining | 91 s of compiling in the first 90 s | no |
| `InlineSmallCode=1000`, shallower and smaller inlining | 63 s; the hot threads no slower | yes |
| `InlineSmallCode=500`, shallower still | 49 s; at 45,000/s the hot threads took 7 to 10% more than with the middle setting | no |
| Parallel collector | With rows as objects, 6% of a core in one run and 22% in another, against G1's 16%. Once rows were bytes, 8% against 1%. Its full collections would also stop a node for longer than an election timeout | no |
| `MaxTenuringThreshold=1` | No difference | no |
| Transparent huge pages | Within noise for writes; 18% less CPU a query in one pair of runs | yes |
| Lower scheduling priority for indexing, compaction and the compiler | p99 under a bulk load 262 against 284 ms: within noise. [Later runs](stalls.md) at a high rate did show a gain | no |
| No class unloading in concurrent cycles, a later start for them | The 20 to 50 ms remark pauses, several in 10 s, left the list of long pauses | yes |

## What remains

A node is two or three times slower in its first minute under load than later. Every figure therefore
follows a warm-up, and a node that has just restarted is the straggler that nobody waits for.

The sampling profiler saw only two thirds of the loop thread's CPU. The rest is presumably wake-ups too
short for its timer. It is a fixed cost for each request, and it is why a change costs over 100 µs at
45,000 a second and 50 µs flat out.
