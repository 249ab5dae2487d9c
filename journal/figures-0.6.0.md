# The figures of three nodes up to release 0.6.0

These stood in [the manual](../docs/reference/performance.md), whose first lines give their method. The section "Targets" and those after it were not timed with 0.6.0.

## Against release 0.5.0

The fixes of 0.6.0 cost speed. **Only this section was timed with them, so expect fewer changes and bulk rows than the later sections show.**

`0c1a4c68` and 0.5.0 took turns, three times each, on a machine of 32 cores that ran nothing else. A turn ran the four loads below side by side, on four clusters with eight cores each and one disk.
Each version used its own `bench --warm-up 60 --seconds 45 --verify 20000`, with `FRESHET_REHEARSE=0`. Every run passed its checks.
The host was busy during the first pair, and kept the cores waiting for 37 and 94 s. In the other turns that was under 4 s.

| `bench` with | | 0.6.0 | 0.5.0 | Ratio of the medians |
|---|---|---|---|---|
| `--bulk` | Bulk rows a second | 111,400; 113,000; 114,700 | 137,300; 191,600; 188,900 | 0.60 |
| | Freshness of the worst source, p99 in ms | 179; 165; 162 | 185; 167; 168 | 0.98 |
| | Query p99 in ms | 50; 50; 48 | 47; 45; 45 | 1.09 |
| `--rate max --queries 0` | Changes a second | 114,700; 129,000; 123,800 | 125,200; 159,500; 164,000 | 0.78 |
| | CPU a change in µs | 49.1; 42.5; 44.5 | 46.5; 36.5; 34.7 | 1.22 |
| `--rate 0 --queries max` | Searches a second | 8,380; 8,860; 8,220 | 6,670; 8,450; 8,660 | 0.99 |
| `--items 1000000 --warm-up 0 --seconds 5` | Items of the first load a second | 9,960; 10,210; 11,040 | 10,200; 11,480; 11,810 | 0.89 |
| | Worst freshness just after it, in s | **8.6; 6.2; 6.8** | 7.4; 5.1; 4.0 | 1.32 |
| | Queries that failed then, of about 500 | **346; 191; 237** | 190; 272; 34 | 1.25 |

**Unrehearsed nodes miss the 5 s in the first seconds after a first load.** [The journal](cost-of-0.6.0.md) has an earlier set of runs.

## Targets

These were measured with 0.5.0.

| | Must | Goal | Measured | |
|---|---|---|---|---|
| Worst source's freshness p99, during a bulk load | 200 ms | 100 ms | 152, 152, 151 ms | Met on a quiet host, but not the goal. [A shorter run](#against-the-first-version) on a busy one had 242 ms |
| Bulk rows meanwhile, against 0.4.0 | 1.5× | 3× | 1.53, 1.42, 1.59× | Narrowly met by the medians. **Missed in one run of three** |
| Changes flat out, against 0.4.0 | 1.5× | 3× | 1.10, 1.06, 1.07× | **Missed** |
| Changes on nodes of eight cores, against two | 3× | 3.6× | 2.1 to 2.8× | **Missed** |
| Searches, likewise | 3× | 3.6× | 3.4, 2.5× | **Missed in one run of two** |
| Changes, against OpenSearch | 10× | 20× | 5.7, 6.2×, on a busy host | **Missed** |
| Text-only changes, likewise | 5× | 10× | 3.9, 3.2× | **Missed** |
| Searches of real text, against Solr 10 | 3× | 5× | 2.1×, in [three runs](../docs/reference/performance.md#against-solr-10) | **Missed** |
| An idle node | | 300 MB, 1% of a core | 355 to 388 MiB, 3.2 to 4.3% | **Goal missed** |

The other scenarios, single operations and sources were last timed with [0.2.0](figures-0.2.0.md).

## Against release 0.4.0

`b050b0a1` and 0.4.0 took turns, three times each, on a machine of 32 cores that ran nothing else. Its host kept the cores waiting for under 0.4 s in a turn of about 2,200 CPU seconds.
A turn ran the two loads below side by side, on two clusters with eight cores each and one disk. Each version used its own `bench --warm-up 90 --seconds 60 --verify 20000`, with `FRESHET_REHEARSE=0`.
Every run passed its checks. **A run measures only one minute**, so it says little about rare stalls.

| `bench` with | | 0.5.0 | 0.4.0 | Ratio of the medians |
|---|---|---|---|---|
| `--bulk` | Bulk rows a second | 215,000; 216,800; 228,400 | 140,900; 153,000; 143,700 | 1.51 |
| | Freshness of the worst source, p99 in ms | 152; 152; 151 | 167; 164; 162 | 0.92 |
| | The same, at worst | 199; 195; 188 | 226; 250; 232 | 0.84 |
| | Query p99 in ms | 45; 43; 40 | 43; 42; 40 | 1.03 |
| `--rate max --queries 0` | Changes a second | 173,200; 164,200; 168,100 | 157,500; 155,600; 156,800 | 1.07 |
| | CPU a change in µs | 33.8; 35.7; 34.7 | 36.3; 36.7; 36.6 | 0.95 |
| | Acknowledgement p99 in ms | 329; 413; 379 | 269; 296; 305 | 1.28 |

`--bulk` rewrites the items' quality scores over and over, beside 4,444 changes and 100 queries a second. No query failed in the measured minute.
While the unrehearsed nodes warmed up, 110, 35 and 304 queries got a 429 or a 503, against 80, 36 and 37 in 0.4.0.

**Flat out, the slowest acknowledgements take longer than in 0.4.0.** More changes are also throttled and sent again: 0.5 to 0.7%, against at most 0.15%.
[The journal](plain-puts.md) says where the CPU goes, and what was tried. It also has runs of an earlier build on a busy host, where bulk rows gained much less and freshness missed 200 ms.

## Against the first version

[The first working version](baseline.md), `68c0cd7`, took turns with `b050b0a1` in the same way. The runs were smaller and shorter:
`bench --items 100000 --no-vectors --warm-up 30 --seconds 30 --verify 20000 --patience 180`, stopped after 175 s. Every run that has figures passed its checks.

| `bench` with | | 0.5.0 | First version |
|---|---|---|---|
| `--rate max --queries 0` | Changes a second | 121,800; 140,800; 182,200 | 5,860; 10,530; 5,470 |
| | CPU a change in µs | 45; 40; 31 | 983; 566; 1,089 |
| | Acknowledgement p99 in ms | 598; 378; 267 | 9,298; 7,913; 15,221 |
| `--bulk` | Bulk rows a second | 71,500; 118,000; 171,600 | No figure |
| | Freshness of the worst source, p99 in ms | **242**; 163; 157 | No figure |
| Both | Seconds that the host kept the cores waiting | 74; 1.9; 0.1 | 82; 1.2; 21 |

**Changes are 13 times as fast in the second pair, the only one in which the host was quiet for both.** The other pairs give 21 and 33 times, and the medians 24.
In the first pair the cores waited for 4 to 7% as long as they ran, and freshness missed its 200 ms.
None of the first version's three bulk runs ended within the 175 s, so their checks have no verdict.

## Long texts

These are three runs each of `bench --items 15000` for 35 s, with heaps of 2 GB. Descriptions have 1 to 5 KB, and transcripts 1 to 60 KB. The build was `714cedeb`.
Four clusters ran side by side, and **the host was quiet only in the third run.**

| `bench` with | | Measured |
|---|---|---|
| `--mix long --rate max --queries 0`, after 30 s, unrehearsed | Changes a second | 18,900; 18,000; 26,300 |
| `--mix prose`, likewise, after 25 s | Changes a second | 9,600; 8,100; 10,500 |
| `--mix prose --warm-up 0`, at 4,444 changes and 100 queries a second | Freshness of the worst source, p99 | **12.5; 14.0;** 2.1 s |
| | Queries that got a 429 or a 503 | **48; 56;** 0% |

**Three new nodes of two cores have no slack for long texts in sentences at that rate**, and missed the 5 s in two runs of three. [The journal](real-text.md) says where their CPU goes.
Those runs were made before [the count of words became cheaper](scores-at-the-cut.md#counting-only-the-commonest-words), and were not repeated.

## Nodes of eight cores

A large machine takes more changes as [several nodes](../docs/tasks/deploy.md#large-machines), and [the journal](processes.md) has first figures for that. The figures here are for one node on each machine.

Each cell has one run of `203c4706`, and then one of a build just before `6349f736`. The large nodes had the machine alone, and were measured for 20 s after 30 s.
The small ones ran beside three other clusters, for 30 to 50 s after at least 60 s.

| A second | `--cores 8` | `--cores 2` |
|---|---|---|
| Changes, with `--rate max --queries 0 --connections 48` | 310,400; 247,300 | 111,400; not run |
| Searches, with `--rate 0 --queries max` and eight `--viewers` a core | 29,000; 24,300 | 8,580; 9,690 |

The small nodes met stalls of some seconds in that run of changes, which flatters the ratio of 2.8. Against their 146,100 in [a run on a quiet host](plain-puts.md#short-runs-side-by-side) it is 2.1. Each large node's one loop thread was 85% busy, while half of its cores were idle.

## Against OpenSearch

This is `bench compare --seconds 50 --measure changes,text`, of a build just before `6349f736`. Two runs with `--side freshet` and two with `--side segment`, for OpenSearch 3.5.0, ran at the same time on eight cores each, and shared one disk.
**The host kept the cores waiting for 31% as long as they ran.**

| A second | Freshet, within the limits on freshness | OpenSearch, however stale |
|---|---|---|
| Changes | 39,400; 44,000 | 6,930; 7,150 |
| Text-only changes | 28,000; 22,300 | 7,150; 6,900 |

At those rates Freshet used 3.4 to 4.2 of its six cores, with a freshness p99 under 500 ms. Higher rates missed the limit of 1 s in the short tries before.
Bulk rows, queries and OpenSearch's document replication were not compared for this release.
