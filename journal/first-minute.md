# The first minute after a load or a start

## The problem

A real column of one shard refused 71,000 searches in the 30 s after its load, and its first changes took 4.6 s. We had blamed the compiler. Profiles showed four causes beside it.

| Cause | Seen | Change |
|---|---|---|
| Filters were kept one at a time, with a pause of 355 ms after each at 7 million items. Meanwhile each search swept the column for itself | About a fifth of one machine's CPU in those 30 s | One pass finds up to 32 filters of a column, and takes a field's other usual keywords along |
| `MaxInlineLevel=9` cut reads of mapped memory off from their callers | 404 such places in one node's log of the compiler. In a small program such a read took 5 ns and not 0.4, and 40 ns while it was being profiled | The option is gone. `Longs.get` fell from 18% to 1% of the index's and the queries' CPU in a start, beside other changes |
| A rehearsal hardly rehearsed. It waited for the indexes, and spent its searches of real shards on counts and on ranges that never came again | Real machines made 4 to 900 searches in one | It begins while the indexes open, sends waves, and filters on one field's keywords. On one node, searches rose from 1,182 to 2,540, and those of its own shard from 501 to 4,690 |
| A search's cost was its time by the clock. On busy cores ordinary ones counted as costly, and so were not batched | On a starved node, over nine tenths of the ranking ran outside batches | The sampled wait for a core is taken out. Its gain was not shown |

Practice searches took 31% of a core on a load's builder, so they now rest 15 times as long as they take. That was not timed.

## What it gave

One node of two cores with 2.5 million items was killed, and got 1,667 searches, 800 changes and 2,000 bulk rows a second once it was ready. The machine was shared, and each figure is one run.
The final state was not checked in these runs, since a mistake in the first had spoilt the load's ledger.

| Build | Worst freshness | Searches refused |
|---|---|---|
| Before. It was not a fair run: it also logged its compiler, and had a load's merges left | 11.1 s | 18,451 |
| One pass | 1.7 s | 553 |
| All four | 1.6 s | 198 |
| Four builds in between, while other work took much of the cores | 12 to 26 s | 3,905 to 18,520 |

**On a real column, `28acea5e` gained nothing:** 72,000 were refused, and the first changes took 4.3 s. It had the one pass, the usual inlining, and a second rehearsal during the load, which made only 3,200 searches in 90 s.
Whole passes took 1.8 s of the writer's CPU there, on cores that it had to share. So a pass now goes in steps of a million docs, and waves are larger. Neither was timed after a real load when this was written.

## The JVM's options, once more

Sixteen variants restarted a node of 1.5 million items under 2,500 searches a second, eight at a time on one machine. The scripts are on `kept/cold-restart-runs`.
The host stalled the first round, and six variants then never ended in time, among them both the old build and the plain new one. So this shows only that no option stood out.

| Variant | Worst freshness, s, in two runs |
|---|---|
| Only the quick compiler | 6.7; 4.7 |
| It inlines less; it begins sooner | 5.5 and 6.9; 3.9 and 6.2 |
| Profiling put off | 4.8; 3.5 |
| No uncommon traps | 6.1; 6.3 |
| The optimizing compiler begins sooner; it has a niceness of -7 | 5.3 and 5.7; 7.5 and 9.6 |
| The rehearsal waits for the index | 8.2; 4.5 |
| The wait for a core counts as cost | 9.3; 4.7 |

## A true flood of searches

`bench` kept 1,000 searches open, so a gateway's line never grew long enough to refuse any. Letting it keep 14,000 filled the load's own three cores at 9,000 a second.
`Flood` makes its searches beforehand and gives none a thread. It took one core.

That node answered 7,128 searches a second with 1,000 open. It was then offered 70,000 a second over 8,000 TLS connections. Those carried only 8,000 to 13,000 a second, since each waits for its answer.

| | Freshness p99 | Answered a second |
|---|---|---|
| From the flood's 15th second | 15.7 s | 3,890 |
| The same, with refusals past 200 a second held for 1 s (`8ef55342`, on `kept/held-refusals`), two runs | 13.2; 12.7 s | 2,815; 4,270 |
| That build, from the 40th second | 1.0 s | 5,174 |

I had guessed that quick refusals filled the HTTP thread. The likelier cause is the crowd of new connections: up to 3,700 waited to be accepted, and a writer's new connection waits behind them.
Holding refusals showed no gain where both builds were run, so it was not kept.

## Nodes of one core

A new cluster of three nodes of `875be5d5` on three cores got 4,444 changes and 300 searches a second, twice, on a fairly quiet machine. Its worst source's slowest change took 0.40 and 0.37 s, and no search was refused.
The earlier 9.5 s came from another machine, and the old build was not run beside these.
