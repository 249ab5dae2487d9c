# The fleet figures of release 0.3.0

These stood in the manual until 0.5.0. The targets are those of that release.

## Targets

| On 96 machines, with 50 million items | Must | Goal | Measured | |
|---|---|---|---|---|
| Freshness p99 beside 80,000 changes, searches and an import of 10 million rows | 1 s, at 2,000 searches | 250 ms, at 5,000 | 253 ms at 2,000; 355 ms at 5,000 | Must met |
| Search p99 meanwhile, none failed | 250 ms | 100 ms | 117 ms; 211 ms | Must met |
| The import | 5 minutes | 2 minutes | 81 s; 145 s | Must met |
| Vector recall@20 | 0.95 | | 0.991, in a run of its own | Must met |
| Changes a second | 80,000 | 400,000 | 400,000, at a freshness p99 of 379 ms | Goal met, with no searches |
| The machines' CPU for a change | 300 µs | 130 µs | 438 µs | **Missed** |
| A machine killed or frozen at the peak: worst freshness | 3 s | 1 s | 0.71 s | Goal met |
| The same: slowest search | 1 s | 250 ms | 1.01 s; 0.43 s on 48 | **Missed** on 96 |
| Peak traffic from the moment of ready, after a restart: worst freshness | 5 s | 1 s | 1.08 s; 2.2 s on 48 | Must met |
| The same after a first load | 5 s | 1 s | 9.9 s on 96 | Missed |
| Ten times too many searches: freshness p99; searches answered | 1 s; 80% of capacity | 250 ms; 95% | 650 ms; 6,011 a second, where 5,000 were held in full | Must met |
| Machines for 900 million items, projected | 1,000 | 500 | 1,730 | **Missed** |

**Not measured:** throughput a core against 12 machines, 1,000 machines, and searches through a whole rolling restart, a replaced node or growth.

## Method

Virtual machines with 2 AMD EPYC cores and 8 GiB, in three zones, each with every role, and the default layout: one shard for each three machines. TLS is on everywhere.
The nodes ran as root, so they could [raise their loop's priority](../docs/tasks/deploy.md#busy-cores). Moderation was sent with its values.
The network is tunnelled through the machines' own cores, and the machines' work outside the node is a third to a half of the CPU that they use. Their speed varies by a factor of two or more.
The load came from eight or ten processes on four or five other machines, and [gets past a failed gateway](../docs/internals/benchmark.md) as the Java client does.

Each row is **one run**, and passed its [checks of the answers](../docs/internals/benchmark.md#checks), the final state on a sample. Runs of a minute are too short for merges to settle.
[The journal](fleet-runs.md) has the other runs, the worse ones too.

```sh
run="freshet bench --url $URLS --ca ca.pem --key-file admin.key --seed 70108 --items 50000000 --parts 10 --part $N"
$run --load-only --connections 24
$run --resume 0 --rate 80000 --queries 2000 --scenario bulk-flood --probes 5 --connections 20 \
     --warm-up 20 --seconds 300 --verify 1000 --out part$N.json
freshet bench merge part*.json
```

The five-minute runs on 96 machines followed an earlier run of searches, so the nodes were warm.

## 96 machines, 50 million items

| Commit | Seconds | Changes/s | Searches/s offered | Import | Freshness p99; worst | Search p99 | Failed searches | Cores busy, of 192 |
|---|---|---|---|---|---|---|---|---|
| `0e563a3` | 300 | 80,000 | 2,000 | 10 million rows in 81 s | 253; 379 ms | 117 ms | None | 63 |
| `0e563a3` | 300 | 80,000 | 5,000 | The same in 145 s | 355; 493 ms | 211 ms | None | 94 |
| `0e563a3` | 40 | 80,000 | | | 279; 368 ms | | | 35 |
| `0e563a3` | 40 | 400,000 | | | 379; 548 ms | | | 67 |
| `d1bf6f5` | 30 | 1,038,000, flat out | | | | | | 121 |
| `d1bf6f5` | 40 | 80,000 | 60,000 | | 650; 754 ms | | 90% were refused | 123 |

## 48 machines, 25 million items

All at 40,000 changes a second, on the same machines.

| Commit | Seconds | Searches/s offered | Import | Freshness p99; worst | Search p99 | Failed searches | Cores busy, of 96 |
|---|---|---|---|---|---|---|---|
| `e783dd1` | 300 | 2,000 | 5 million rows in 82 s | 243; 433 ms | 111 ms | None | 39 |
| `3f6a8e7` | 40 | | | 243; 262 ms | | | 20 |
| 0.2.0 | 30 | | | 481; 513 ms | | | 45 |
| 0.2.0 | 300 | 2,000 | 5 million rows | **The load gave up** | | Nearly all | |

## Faults and restarts

On 96 machines at `d1bf6f5`, with 80,000 changes and 2,000 searches a second.

| Event | Worst freshness | Slowest search | Failed searches |
|---|---|---|---|
| A shard's leader is frozen for 15 s, then a hub, and then a leader is killed and started again | 0.71 s | 1.01 s, in the second after the hub woke | None |
| A zone is cut off for 25 s | 2.1 s. One acknowledgement took 11.6 s | 1.7 s | 19 of 150,000 |
| All nodes are restarted, and get the full load as soon as they are ready | 1.08 s | 2.9 s | 1.1% in 45 s |

On 48 machines at `e783dd1`, one node was restarted without its search index. It had a peer's 2.2 GB of files 97 s later. No search failed, but
search p99 over the 150 s was **332 ms**, where 250 is the target, and the worst freshness was 1.2 s.

![Freshness and searches through the faults](fleet-faults-0.3.0.svg)
