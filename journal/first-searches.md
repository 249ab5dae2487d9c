# The first searches

## The problem

A new local cluster was 1.1 to 3.5 s behind in its first seconds, and a node refused searches after a long load. The worst times of each second showed that writes were not at fault.
On three busy cores, acknowledgements took 0.6 s while searches took 6.8 s, and freshness is seen through searches. A profile of the first 2.5 s gave the query threads two large costs:
53% counted words for the table of statistics, and 24% compared vectors through the vector API before it was compiled.

## What was built

| Part | What it does | Cost as the fleet grows |
|---|---|---|
| `WordTableKeeper` | The control leader renews the table when it is due, unless the cut grows so fast that a table would not last | Four reads of the cut a second, in all |
| `VectorDrill` | Calls the dot product a million times at the start, for at most 1 s | None |
| `LoadPractice` | A node searches its own shards from the 75th second of a load, and after any load while idle | A read of the cut for each search, at most 17 a second a node and 10,000 in all |

The practice sends one search at a time. Bulk rows yield only to 20 waiting calls in half a second, so they do not yield to it.
Its reads of the cut do add up at the keepers: 384 nodes would make up to 6,400 a second for ten minutes. That was not run.

## A new cluster

Three nodes on six quiet cores loaded 10,000 items. They at once got 4,444 changes and 300 searches a second for 12 s, and then changes flat out for 12 s.
Four clusters ran side by side, three times, and passed their checks. The script is `cold.py` on the branch `kept/cold-start-runs`. Every start took 21 to 24 s.

| Variant | Worst freshness, s | Cores busy, of 6 | Flat out, thousand changes a second |
|---|---|---|---|
| Before (`2a6b18d0`) | 3.53, with 131 failed searches; 1.25; 1.10 | 5.9; 5.6; 5.6 | 84; 141; 126 |
| **Keeper and drill** | **0.74; 0.56; 0.78** | 5.7; 5.6; 5.7 | 102; 136; 126 |
| Those, and profiling put off (`Tier3DelayOn=1`, `Tier3DelayOff=0`, rarer notices from tier 2) | 1.02; 0.66; 0.58 | 5.1; 4.6; 4.9 | 81; 137; 120 |
| The same with `Tier3DelayOn=0`, and no uncommon traps (`PerMethodTrapLimit=0`) | 1.19; 0.54; 0.88 | 4.6; 4.1; 4.2 | 73; 118; 102 |

The keeper and the drill were not timed apart. The first searches still take 0.8 s, for a cause that was not traced.

## After a long load

One node on two cores of a busy machine loaded for 90 to 100 s, and at once got 300 searches a second for 32 s. The two rows of a pair ran side by side, once.

| Items | Variant | Items a second | CPU of the load, s | Failed searches of 9,600 | Worst freshness, s |
|---|---|---|---|---|---|
| 800,000 | Before | 9,062 | 142 | 2,024 | 5.9 |
| | Keeper, drill and practice | 8,450 | 154 | 0 | 0.8 |
| 1,000,000 | Keeper and drill | 9,910 | 159 | 1,553 | 5.2 |
| | Those and the practice | 9,749 | 166 | 263 | 2.0 |
| 800,000 | All three | 8,319 | 158 | 0 | 3.8 |
| | All three, and profiling put off | 8,158 | 160 | 512 | 4.8 |

I had guessed that the table was the cause here too, but the practice makes most of the difference. It is not free: a load of this length took 4 to 9% more CPU, much of it in the compiler.
The number of searches is bounded, so a longer load should lose a smaller share. That was not measured, and neither was the practice on an idle node.

## The JVM's options, again

Three nodes of one cluster each had other options, and were compared by CPU time for the same work. Each figure is one run on a busy machine.

- **Thrown-away code is not the cost.** In 110 s the optimizing compiler compiled 3,887 times for 3,470 methods. Without uncommon traps it took just as long. There is simply much code.
- **Putting profiling off** saves a sixth of the CPU at a moderate rate. It lowered the highest rate in two runs of three, and was worse after a load. It was not kept.
- **The incubating vector module turns off the ahead-of-time cache's linked classes,** as `-Xlog:aot` says. With the module, a cache saved 4% of the CPU outside the compiler in the first 32 s of load, and 0.8 s of the start.
  Without the module it saved 13% and 1.7 s. That does not pay for a training run, 110 MB, and a dot product that is six times slower for good.
