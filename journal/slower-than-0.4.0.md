# Slower than 0.4.0

## The problem

Many features landed side by side: atomic writes, child tables, hidden items, times of serving, erasure, request ids, packed postings, long texts apart, and new admission. Nobody timed the main job after each.
Timed together at `41f2789e`, three nodes are slower than 0.4.0. **The cause is not known.** Before them, `1fa5dc4` was level with 0.4.0, in longer runs of 500,000 items.

[Performance](figures-0.6.0.md#against-release-040) has later runs. This is the first set. In it, only the new build also ran `--mix long` on the other cores, so it is biased against that build.

| | `41f2789e` | 0.4.0 |
|---|---|---|
| Freshness p99 beside a bulk load, ms | 349; 327; 210 | 223; 199; 193 |
| Bulk rows a second | 56,800; 87,800; 51,600 | 80,100; 92,500; 63,500 |
| Changes a second, flat out | 100,500; 129,600; 122,400 | 133,400; 152,300; 168,000 |
| Queries a second | 5,150; 6,020; 6,920 | 7,000; 7,960; 7,440 |
| `--mix long --items 15000`: freshness p99, ms | 494; 311; 371 | |

## Suspects

- **The young generation.** `G1NewSizePercent=20` came in to make [first loads](first-loads.md) cheaper. Side by side in the second set, freshness p99 was 382, 355 and 271 ms with it, and 275, 261 and 281 ms with the earlier 5.
  Bulk rows were 40,100, 42,800 and 40,400 against 35,100, 46,500 and 75,800. So it should probably go again.
- **More code to compile.** These runs end about 80 s after the nodes start. Runs of five minutes would tell that apart from a lasting cost.
- **Work for each search:** request ids, signed traces, keys' limits, and packed postings, which cost CPU where everything is cached anyway.

Later runs on a quiet machine cleared the young generation, and found the changes about level again: see [plain puts](plain-puts.md).
