# Figures from the work on release 0.7.0

[The manual](../docs/reference/performance.md) has the current figures and the usual method. This entry has every run of the last timing, and then the runs of earlier builds.

## The last timing

Each of the three sets ran on a fresh machine of 32 AMD EPYC cores with one disk, and without TLS. No run was repeated or left out. *Waiting* is how long the host kept the machine's cores waiting during a turn.

### Against release 0.6.0

0.6.0 (`1891a8c2`) and `dbb9d133` took turns, three times each, with 0.6.0 first. A turn ran the three loads side by side, on 10, 10 and 12 cores, of which the nodes had six.
Each version used its own `bench --warm-up 150 --seconds 30 --verify 10000 --rehearsal 0`, with `FRESHET_REHEARSE=0` and a fresh seed. All 18 runs passed their checks, and no search failed while it was measured.

| `bench` with | | 0.7.0 | 0.6.0 | Each pair | Must |
|---|---|---|---|---|---|
| `--bulk` | Bulk rows a second | 171,816; 142,122; 149,512 | 81,942; 130,480; 103,848 | 2.10; **1.09; 1.44** | 1.7 |
| | Freshness of the worst source, p99 in ms | 149.6; **167;** 138 | 165; 156; 154 | | 150 ms |
| | Its median | 70; 78; 75 | 83; 83; 80 | | |
| | Its maximum | 207; 223; 187 | 176; 192; 193 | | |
| | Search p99 in ms | 47; 51; 44 | 42; 43; 42 | | |
| | Cores busy, of six | 4.7; 4.8; 4.7 | 4.1; 4.1; 4.1 | | |
| `--rate max --queries 0` | Changes a second | 144,527; 135,362; 126,097 | 103,667; 144,660; 125,002 | 1.39; **0.94; 1.01** | 1.3 |
| | CPU a change in µs | 40; 43; 46 | 55; 38; 45 | | |
| | Acknowledgement p99 in ms | 498; 440; 491 | 421; 303; 372 | | |
| | Items of the first load a second | 12,354; 12,425; 12,957 | 8,754; 10,463; 10,459 | 1.41; 1.19; 1.24 | |
| `--rate 0 --queries max` | Searches a second | 10,361; 9,135; 8,948 | 6,386; 9,433; 8,817 | 1.62; 0.97; 1.01 | 1 |
| | Search p99 in ms | 5.6; 6.9; 7.1 | 9.9; 6.1; 7.0 | | |
| | CPU a search in µs | 407; 460; 472 | 550; 423; 448 | | |
| All | Waiting, in s of about 3,900 | 18; 1.3; 1.3 | 69; 15; 1.2 | | |

**The musts for bulk rows and changes are missed.** They were met only in the first pair, where the host was busiest for 0.6.0. In the other two, changes and searches are level with 0.6.0, and a search takes 5 to 9% more CPU.
Three tails are longer in every pair or in the two quieter ones: acknowledgements flat out, searches beside the bulk load, and searches flat out. None was traced.

[The earlier runs](#an-earlier-build-against-release-060) gave 1.25 and 1.59 times for changes, and 2.5 and 2.1 for bulk rows. They had a busier host and 30 s less warming up. Whether that explains the difference, or a gain was lost since `3c8cd644`, is not known. Timing those two builds against each other would tell.

### Against the first version

[The first version](baseline.md), `68c0cd7`, took turns with `c2531f1d`. It cannot keep up with 500,000 items, so the runs were small:
`bench --items 100000 --no-vectors --no-lookups --warm-up 20 --seconds 20 --verify 3000 --patience 120`, with `FRESHET_REHEARSE=0`, stopped after 170 s.
The first pair ran beside the comparison with OpenSearch below. The other two had the machine to themselves.

| `bench` with | | 0.7.0 | First version |
|---|---|---|---|
| `--rate max --queries 0` | Changes a second | 111,855; 206,306; 217,891 | 6,698; 11,495; 10,997 |
| | CPU a change in µs | 38; 27; 25 | 888; 519; 543 |
| | Acknowledgement p99 in ms | 700; 264; 237 | 9,929; 4,293; 4,772 |
| `--bulk` | Freshness of the worst source, p99 in ms | **307;** 139; **150.4** | Did not end; 13,746; 10,232 |
| | Bulk rows a second | 132,425; 138,324; 155,250 | Did not end; 242; 776 |
| | Search p99 in ms | 188; 39; 38 | Did not end; 5,046; 387 |
| | Failed searches | None | Did not end; 571; none |
| Both | Waiting, in s | 1.5; 0.1; 0.1 | 39; 0.1; 0.1 |

Changes are 17, 18 and 20 times as fast, and freshness during a bulk load is 99 and 68 times as good. Every run that ended passed its checks.

### Against OpenSearch

[The manual's three runs](../docs/reference/performance.md#writes-against-opensearch) had the seeds 13146001 to 13146003. OpenSearch's three sides ran together first, with 39 s of waiting, and then Freshet's, with 1.5 s. All passed their checks. Document replication was not run.
During the measure of freshness OpenSearch took only 2,650 to 2,940 of the 4,444 changes a second.

I skipped Freshet's own warm-up to save time, which was a mistake. The rates that held kept only 3.4 to 3.6 of six cores busy, with a freshness p99 of about 70 ms.
The search for the highest rate never goes back above a rate that once failed, so one failure on cold nodes caps it. That is the likely cause, but the single tries were not kept.

Two further runs, of `456d9013` on the next machine and with the default warm-up, ran beside the comparison with Solr. Both passed their checks.

| `bench compare` with | | Freshet | OpenSearch | Times |
|---|---|---|---|---|
| `--side freshet --seconds 90 --measure changes` | Changes a second, with a freshness p99 of 525 ms | 123,557 | Not run | |
| `--quick` | Changes a second | 97,922 | 12,720 | 7.7 |
| | Changes of text only | 41,601 | 12,725 | **3.3** |
| | Bulk rows a second | 134,105 | 8,420 | 15.9 |
| | Freshness p99 in ms | 144 | 13,959 | 97 |
| | Searches a second | 11,928 | 2,506 | 4.8 |

So warm nodes probably meet the must of 7 for changes, but no three runs show it. In `--quick`, Freshet's side ran while the machine was fullest.
Earlier in this release, two runs with 100,000 items on a very busy host gave 9.8 and 10.9 times for changes, and 5.2 and 6.9 for text. Their checks were not recorded.

### Against Solr

These are all turns of [the manual's three runs](../docs/reference/performance.md#against-solr-10), in searches a second. Each run had five cores, and the machine had 41 s of waiting in 9,200.

| Seed | Freshet | Solr | Freshet, beside updates | Solr, beside updates |
|---|---|---|---|---|
| 522100939 | 8,202; 9,316; 8,451 | 3,455; 3,745; 3,620 | 9,966; 10,029; 8,845 | 3,546; 3,706; 3,442 |
| 508699398 | 8,094; 9,025; 7,904 | 3,817; 3,571; 3,771 | 10,471; 10,221; 9,045 | 3,544; 3,485; 3,374 |
| 829837517 | 9,484; 8,118; 9,193 | 4,155; 3,544; 4,450 | 10,582; 9,385; 8,817 | 3,742; 3,398; 3,571 |

**The must of 3 times is missed.** The manual's earlier figures were 2.14, 2.15 and 2.12 times, and 2.71, 2.53 and 2.53 beside updates.

Machines of eight cores were not timed again, and no run measured for the five minutes that a published figure should have.

## An earlier build against release 0.6.0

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
