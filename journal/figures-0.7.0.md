# Figures from the work on release 0.7.0

These stood in [the manual](../docs/reference/performance.md), whose first lines give their method. They are comparisons with earlier releases, and runs of earlier builds.

## Against release 0.6.0

`3c8cd644` and 0.6.0 took turns, three times each, on a machine of 32 cores. A turn ran the loads below side by side, on clusters with eight cores each.
The first two shared one disk, and used `bench --warm-up 120 --seconds 20 --verify 3000` with `FRESHET_REHEARSE=0`. That is 30 s less warming up than the targets ask for.

**The host was very busy in the first two pairs,** and kept the cores waiting for 22 to 32% as long as they ran. In the third pair that was 6% for 0.6.0 and 1% for 0.7.0, which favours 0.7.0.
Two of 0.6.0's first runs did not end within the time allowed, and have no figure. All other runs passed their checks.

| `bench` with | | 0.7.0 | 0.6.0 | Must | |
|---|---|---|---|---|---|
| `--bulk` | Bulk rows a second | 76,700; 74,100; 188,000 | None; 29,900; 89,000 | 1.7 times | 2.5 and 2.1 times |
| | Freshness of the worst source, p99 in ms | **219; 199;** 122 | None; 280; 152 | 150 | **Met only on the quiet host** |
| | Query p99 in ms | 61; 57; 36 | None; 65; 45 | | |
| `--rate max --queries 0` | Changes a second | 104,600; 105,800; 162,300 | None; 85,000; 101,900 | 1.3 times | **1.25** and 1.59 times |
| | CPU a change in µs | 51; 52; 36 | None; 61; 55 | | |
| | Items of the first load a second | 8,100; 8,900; 10,500 | 6,200; 7,500; 9,500 | | |
| A flood | Worst freshness from the acknowledgement, in s | 1.7; 1.3; 1.4 | 4.2; 4.5; 4.2 | 3 | Met |
| | Searches that failed, of 4,000 | None | 0; 2; 0 | None | Met |
| | Search p99 in s | 1.8; 2.3; 2.1 | 1.0; 2.3; 2.4 | | |

The flood was `--rate 600000 --connections 60 --items 200000 --warm-up 0 --seconds 40`, with the nodes' files in memory.
**Its two columns are timed differently.** The benchmark of 0.6.0 looked for a flood's changes only every few seconds. Timed in that way, an earlier build of 0.7.0 took 3.7 s, in one run.

The journal has [the figures of earlier releases](figures-0.6.0.md), and those of [each way to write](parsing-off-the-event-loop.md#every-way-in).

## Single searches on earlier builds

Paging through all matches with `after`, 1,000 at a time among 700,000 items, took the query threads 2.5 s for 150,000 matches by words, and 6.8 s for 423,000. All 700,000 by a number took 7.0 s. That is one run on a busy machine.

The next table adds one feature at a time to a search with a filter and a boost. It has mean ms from one run of an earlier build, on 7 million items of real text and a busy machine.

| Search | Alone | With a feature |
|---|---|---|
| One word | 0.31 | `boost_when` 0.36; a decay 0.37; `collapse` 0.39; `count` 0.41; `search_in` 0.57; `rerank` 0.80 |
| Two words | 0.35 | `highlight` 0.36; `explain` 0.39; a phrase 0.84; `match: best` 1.0 |
| Four words | | `min_match` of three 0.64; `match: best` 1.5 |
| Five letters | | `prefix` with `typos` 5.4 |
| A vector | 0.70 | `boost` 0.83; `boost_when` 1.8 |

The benchmark's own items have 60 words and a vector each. On 7.1 million of them, earlier builds took 0.5 ms for `vector`, about 7 ms for `hybrid`, and 160 to 620 ms for a first one-letter prefix. Those were not timed again.
Among a million vectors that have no topics (`--load NOISE`), a vector search costs about eight searches by words, in [single runs on a busy machine](narrow-filters-and-noise.md#before-and-after).

Two features exist only through HTTP. These are median times of a whole request to one node of 100,000 items, in its third minute. An item's neighbours took 2.2 ms, against 1.7 ms when the request gave the vector.
Eight word searches in one `/v1/searches` took 2.6 ms, against 0.8 ms for one alone. [The journal](results-page.md) says what was tried.

## An idle node

Three empty nodes with `-XX:MaxRAM=4g` shared two cores of a busy machine. This is each node about seven minutes after its start, in one run of the older build `2ecc3f4`.

| | Resident MiB | Share of a core over the last minute |
|---|---|---|
| Now | 387; 388; 355 | 4.3; 3.6; 3.2% |
| Now, with `FRESHET_REHEARSE=0` | 300; 300; 293 | 2.5; 3.1; 2.6% |
| 0.2.0 | 192; 263; 248 | 2.9; 3.1; 3.3% |

## Starts, overloads and faults

`bin/starts-and-overloads` runs these cases on three nodes of two cores. A new cluster has 10,000 items and the others 200,000.
They get 4,444 changes a second, unless changes are the flood. Four clusters ran side by side on one machine. The first three rows are of `88ffe5d9`, and the others of `b050b0a1`. Each figure is one run.

| | Must | Measured | |
|---|---|---|---|
| A new cluster, with 300 searches a second: worst freshness | 2 s | 0.93; 1.35 s | Met |
| The same on three cores in all | 2 s | 0.40; 0.37 s for the worst source with `875be5d5`. An earlier build took 9.5 s on another machine, and refused 2% of searches | Met in the later runs. See [nodes of one core](../docs/sizing.md#nodes-of-one-core) |
| A rolling restart: failed requests; search p99 | None; 250 ms | None; 480 and 75 ms | **Missed in one run of two** |
| A ban of 150,000 items: beside busy parents; beside a flood | 5 s | 1.2 s; 2.8 s | Met |
| Ten times the capacity of searches: freshness p99; searches answered | 1 s; 80% of the capacity | 568 ms; 5,138 a second, against 3,757 when 48 are sent at a time | Met by a smaller flood, and **missed by a true one** |

The flood of searches was `--queries 60000`. That build of `bench` kept at most 1,000 searches open, so it sent only about 15,000 a second.
A half-warm node of two cores was offered ten times its capacity over 8,000 new TLS connections, three times. Freshness p99 was 1.7 to 2.9 s, which misses the 1 s, and from the twelfth second no change took over 0.5 s.
It answered 1,600 to 2,000 of the flood's searches a second. [The journal](sharing-searches.md) has those runs.
