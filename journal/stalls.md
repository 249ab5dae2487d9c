# The stalls that cap the rate: not solved

## The problem

Flat out, three nodes of two cores take 110,000 to 140,000 changes a second. With p99 freshness held to 1 s
they take 67,000 to 100,000, with more than a core idle, because of stalls of 1 to 3 s. That gap is the
difference between missing five times the peer and reaching seven or eight.

## What is known

- In a run driven past saturation, with a flight recording, no pause of the collector, write or fsync of the
  recorded node took longer than 150 ms. So a single long pause is not the likely cause.
- The guess is upkeep: a write-back, a compaction, a drain or a merge takes a whole core for seconds. Their
  triggers count bytes, and every replica sees the same bytes, so all three may do it at once. Then waiting for
  only two of three does not help. This has not been confirmed by a timeline.

## Tried: upkeep at a lower priority (`d1be350`, taken back out)

The threads for write-backs, RocksDB, drains, merges and checkpoints ran at niceness 12. Alternating runs
on a 32-core machine: 250,000 items, 100,000 changes a second, 35 s after a warm-up of 35.

| Pair | p99 freshness without, ms | With | p99 acknowledgement without | With |
|---|---|---|---|---|
| 1 (a busy host; both overloaded) | 8,872 | 6,124 | 7,930 | 5,407 |
| 2 | 966 | 730 | 550 | 310 |
| 3 | 1,177 | 923 | 703 | 466 |

It won every pair, by about a quarter, which supports the guess. It is not in the product, because a run of
70 s cannot tell work saved from work put off, and on one saturated core it could starve compaction. It needs a
five-minute run, the half-hour run on one core, and the promise check.

## Not tried

Random thresholds, so that replicas do their upkeep at different times. Write-backs in small slices. Ingesting
each sorted write-back as a table file, which skips the memtable and its flush.
