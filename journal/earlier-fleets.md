# The figures of earlier fleets

The page on sizing gave these until [0.7.0 had run at the full size](full-size-0.7.0.md). They are of releases 0.5.0 and 0.6.0, and of builds on the way to 0.7.0.

## A fleet of 291 machines

One run of build `88709c4f` tried the way in which a search reaches about a hundred shards. Its 97 shards held only 30 million items, so ranking was cheap.
It took 60,000 changes, 168,000 bulk rows and 5,000 searches a second for 160 s, and refused no search. It refused none while a zone was frozen either, nor at 10,000 searches a second.

Inside the gateways a search took 62 ms at the median and 171 ms at the p99. Two load machines timed freshness at 175 and 182 ms, with p99s of 530 and 569. The other two were starved by their hosts, and [their figures](fleet-runs-0.7.0.md#shared-relays-on-291-machines) are far worse.

## Full machines

These are runs of [the benchmark](../docs/internals/benchmark.md#the-workload). Three machines had 800 changes and up to 2,000 bulk rows a second, 24 had 20,000 and 11,200, 192 had 40,000 and 87,600, and 384 had 80,000 and 107,600.

| Machines; items; build | Run | Searches a second: offered; answered | Search p99 | Freshness p99; worst | First load, items a second |
|---|---|---|---|---|---|
| 384; 900 million; release 0.6.0 | 5 minutes, while one machine was rebuilt | 5,000; 3,482 | 4.6 s | 3.1 s; 6.7 s | 540,000 |
| 192; 450 million; `96e0c8c8` | 3 minutes, after one of warming up | 5,000; all | 563 ms | 1.1 s; 1.7 s | 505,000 |
| 24; 50 million; `276c9cca` | 17 minutes, after one of warming up | 3,000; all | 93 ms | 234 ms; 833 ms | 69,000 |
| 3, with `--shards 1`; 7.1 million; `54fc9b70` | 30 minutes from the end of the load | 5,000; 4,931 | 7.3 s | 1.2 s; 2.8 s | 11,900 |
| The same, with the default three shards | The same | 5,000; 4,178 | 76 s, as the load fell behind | 657 ms; 7.3 s | 14,500 |

- Without faults, 24 machines meet their targets of 150 ms for searches and 500 ms for freshness.
- **384 machines miss both by far.** They refused 30% of the searches, though 45% of their cores were idle, and their load took 28 minutes. The journal says [where the time goes](where-the-time-goes.md).
- **192 machines miss both,** though only 163 of their 384 cores were busy. They refused 4% of the searches while they warmed up, and took 87,600 of the 111,000 bulk rows a second that were offered. Their load took 15 minutes.
- **Three machines miss theirs:** 5,000 searches a second within 100 ms, a freshness of 250 ms, and a first load of 20,000 items a second.

In these builds one search replica indexed a first load for all. Every replica now does, which gave three machines about 10,000 items a second when it was last measured.

In earlier builds, a split on three full machines took 400 s, and a second index about 20 minutes. That run failed its check of the 5 s, with one change that took 5.03 s.
The journal has [these runs](largest-run.md) and [the earlier ones](dense-runs.md), the worse ones too.

## Faults on full machines

The same two fleets then had faults. The 24 machines kept their traffic, but the 192 had only 3,000 searches a second.

| | Must | 192 machines | 24 machines | |
|---|---|---|---|---|
| One machine frozen: worst freshness; slowest search | 1 s; 500 ms | 915 ms; 559 ms | 322 ms; 313 ms | **Missed for searches on 192** |
| A zone frozen: the same | 3 s; 1.5 s | 3.6 s; 2.9 s | 1.4 s; 1.8 s | **Missed**, except for freshness on 24 |
| All killed under load, until changes take under 5 s again | 60 s | 68 s | 72 s | **Missed.** Searches were refused for about 85 and 100 s |
| A killed node takes its full share again | 45 s | Not run | 39 s | Met, but an earlier build took about 66 s |
| An emptied node is whole again | 5 minutes | Not run | Over 310 s, when the next fault came | **Missed.** An earlier build took 193 s |

The journal has the details of [catching up](catching-up.md).

## Wide fleets

These fleets held only two or three million items, so they show the costs that do not depend on the data. Each figure is from one run: of [`eebf2f19`](wide-runs.md) on 192 machines, and of [`f09e9966`](dense-runs.md#do-those-mends-make-it-hold) on 24.

| | Must | Measured |
|---|---|---|
| 192 machines, with 40,000 changes and 5,000 searches a second: freshness p99; search p99 | 500 ms; 150 ms | 327 ms; **155 ms** |
| Their CPU for a search, for each of 64 shards | 130 µs | **175 µs** |
| Their CPU for a change | 600 µs | **1,010 µs** |
| 24 machines, with 20,000 changes and 3,000 searches a second, and one frozen: worst freshness; slowest search | 1 s; 500 ms | 0.87 s; under 400 ms |
| A zone of them frozen: the same | 3 s; 1.5 s | 1.0 s; 0.59 s |
| All 24 killed under that load: until every search takes under 500 ms again | 60 s | 54 s |
