# One ledger of a shard's backlog

## The problem

A leader kept ten queues of what it had admitted and the cut did not yet have: the pacer's, three windows', five shares' and one of large values. Each was released by its own code, and counted in rows, units or bytes.
Bulk rows had two controllers at once, and the manual needed thirteen rules. The limits were the same on two cores and on 32. Commit `1cefa6bf` holds that design.

## The rule

`Backlog` has the only queue. A write is charged when it is taken, corrected when it is applied, and paid when the cut passes it. Windows, floors and the bound on large values are sums over those charges.

**The pacer was the [hard window](hard-window.md) with a shorter span.** If as much may wait as was served in the last T, the window grows while a round is shorter than T, and shrinks while it is longer.
So one `Window` now serves live writes with a T of 1 s, and bulk rows and fan-outs with twice the shortest round plus 35 ms, or 0.4 and 1.2 s when they are alone.

| Limit | Follows |
|---|---|
| The trial, and what a group with text may earn | The cores for each shard of a node, up to one core, since one thread indexes a shard |
| The most that a flow may have waiting | The heap, from 32,768 to 98,304 units |
| What counts as many searches, and the bulk rows beside them | The cores |

The least rate of bulk rows beside waiting searches rose from 1,400 to 2,000 a shard. At full size 128 shards must take 222,000 a second, which is 1,734 each, and the run on 64 shards got 1,369 each, about the old floor. No fleet has run the new one.

## The option that was not built

Counting in microseconds that the replicas report was rejected on paper. A put to a group with text is cheap if it leaves the text alone, so a measured mean lets cheap changes earn room for dear ones.
That is [counts-earn-room-for-title-edits](bugs/counts-earn-room-for-title-edits.md) again, and it would still need the cap for each group. It would also need a new report during upgrades.

## The earlier bugs

Each has a simulated test that passed under the old design, and passes under this one with its limits unchanged.

| Bugs | Test |
|---|---|
| burst-of-title-edits-delays-takedown, counts-earn-room-for-title-edits, dense-or-small-nodes-are-late, long-texts-on-new-nodes-are-late | `BurstsTest` |
| hidden-uploads-bypass-throttling, late-with-a-node-down, and the orders of throttled lines | `OverloadTest` |
| lookups-late-in-overload, large-parent-wedges-shard | `AdmissionTest`, whose calls were adapted |
| batch-of-adds-kills-all-nodes | `RoomTest`, `LargeRewritesTest` |
| writes-stop-without-control | `WithoutKeepersTest` |
| A ban behind a flood | `BansTest` |

`BacklogTest` replaces the tests of the pacer's own numbers.

## Wrong guesses

- The first build let an entry take a third of the window. A window of 768 rows then allowed one request, which waits for the tick, and so earned no more: a job stayed at 6,400 rows a second. An entry may now take at least the trial.
- Rows that change nothing must give their room back when they are applied. Otherwise a repeated import earns nothing, and crawls at one trial a round.
- I expected far less code. The pacer and four ledgers went, but the rules of fairness all had a bug behind them, and stay.

## Tuning

Four clusters ran side by side on a noisy host with one disk, once each, with `bench --bulk` for 30 s after 150 s. The new builds also have [plain puts](plain-puts.md#back-for-070) and [the quicker tick](freshness-on-a-fleet.md).

| Bulk rows may add | Rows a second | Freshness of the worst source: median; p99 |
|---|---|---|
| Release 0.6.0 | 59,000 | 91; 289 ms |
| 30 ms | 89,000 | 89; 267 ms |
| 55 ms | 108,000 | 116; 282 ms |
| 55 ms, with half the window in an entry | 112,000 | 120; 292 ms |

The allowance is 35 ms. `8774eb2a` then ran beside 0.6.0 in the same way, once with its files in memory and once on a shared disk.

| | Rows a second: 0.6.0; now | Freshness p99: 0.6.0; now |
|---|---|---|
| In memory | 117,000; 161,000 | 159; 157 ms |
| On disk | 125,000; 145,000 | 149; 149 ms |

So bulk rows are 1.2 to 1.5 times those of 0.6.0 at the same freshness, and **the aim of 1.7 is missed.** More than a core of the six is idle, because a row's whole way to the cut lies within the allowance.

## Overloads on real nodes

These are single runs of `8774eb2a` on three new nodes of two cores, with their files in memory and no ahead-of-time cache. The old design was not run beside them.

| `bench` with | Freshness p99 | From the acknowledgement, at worst | Searches failed |
|---|---|---|---|
| `--mix prose --items 30000 --warm-up 0` | **2.0 s** | 1.6 s | None of 6,002 |
| `--rate 600000 --connections 60 --items 200000 --warm-up 0` | | **4.3 s** | None of 4,001 |

The aims of 1 s and 3 s are missed. Both clusters had 5.8 of 6 cores busy. In the flood a search's own p99 was 2.4 s, which counts in the freshness too.
An earlier build, with 50,000 items of prose on a shared disk, fell 13 s behind and failed 146 of 6,000 searches.

## What comes next

- Live writes never yield to searches. A window cannot free a core, since the index works whenever anything waits. It needs a rate, as `BulkRate` has, and a signal stronger than `Crowding`'s 5 ms, which a cluster at its full rate of changes probably gives all the time.
- In a flood, over half of the lines that gateways parse are throttled and sent again. Live requests could be turned away unparsed, as bulk ones are.
- Flat out, 5% of the changes are throttled, probably by the cap on groups with text. A higher cap was not tried.
- Traps: four clusters on one disk are bound by it, with commits of 70 ms. A load of 200,000 items of prose takes eight minutes.

## Three nodes against 0.6.0

Release 0.6.0 and `24909372` took turns three times on a machine of 32 cores whose host was busy, above all in the first pair. Each ran its own `bench` with 500,000 items, 150 s of warming up and 40 s measured, three loads side by side. All runs passed their checks.

| | 0.6.0 | `24909372` | Ratio of the medians | Must |
|---|---|---|---|---|
| Thousand bulk rows a second, beside 4,444 changes | 92; 99; 91 | 140; 131; 190 | 1.52 | 1.7 |
| Freshness p99 meanwhile, ms | 158; 458; 369 | 161; 188; 128 | | 150 ms |
| Thousand changes a second, flat out | 96; 109; 108 | 125; 112; 156 | 1.15 | 1.3 |
| Searches a second, flat out beside 800 changes | 5,090; 5,999; 5,674 | 5,144; 4,888; 6,666 | 0.91 | No slower |
| Thousand items loaded a second | 6.1; 11.4; 10.5 | 9.3; 12.2; 12.4 | 1.17 | |

**Every must is missed or not shown.** Searches may be slower, and took a fifth more CPU each at the median. Their runs left a quarter of the cores idle, so they show no ceiling.
