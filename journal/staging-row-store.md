# Staging's rows: from a read and a write for each change to a log of bytes

## The problem

Ten times the peer leaves about 50 µs of CPU for a change, for three staging and three search copies
together. In the prototype a guarded RocksDB write cost 27 µs and a row read 9 (prototype figures):
three copies of that are the whole budget twice over.

## What was decided before any code

- **The Raft log is the only log.** RocksDB runs without its own, and rows reach it in sorted batches
  every few seconds, so a hot row is stored once for a thousand changes.
- **A row holds every version but only the small values.** With a key for each group, a row read cost
  34 to 53 µs in the prototype; with one key, a counter's change rewrites 1.3 KB. Values over 40 bytes
  have keys of their own, and the rest, about 300 bytes, is one key.
- **Large values travel only when they change.** The record still names every group's version, and the
  search replica checks that it holds the one that was left out. Sending whole rows was not built: it
  needs up to seven store reads for each changed counter, which the prototype figures already ruled out.

## Objects against bytes: both built

The first version (`baseline`, and up to `14f9653`) cached rows in a `LinkedHashMap`, and kept notices in
arrays of references. Its profile looked harmless: the apply step was a tenth of the node. The cost was
elsewhere. Every change left a row, a version and an id that lived just long enough to be copied by the
collector and promoted, and each was pointed to from the old generation.

The second (`bb8ae02`) appends each change to large recycled byte arrays: notice, row and new large
values in one entry. One table of longs leads from an id to its last entry. The notice ring, the dirty
set and the cache became one structure, and a fetch or a write-back reads it in sequence.

One run each, side by side on two quiet 8-core machines: 3 nodes of 2 cores, 200,000 items, 35,000
changes/s, the first node's figures.

| | Objects | Log of bytes |
|---|---|---|
| Collector's threads, % of a core | 16 | 1 |
| Young pauses | 22 to 40 ms | 10 to 13 ms |
| Loop thread, % of a core | 35 | 35 |
| Freshness, worst source, median / p99 | 362 / 1,495 ms | 65 / 678 ms |

The wrong guess was the reason for the rewrite: seven cache misses a lookup. The loop's CPU did not move
at all. The gain came from the collector, and showed in the tail.

The price is that the cache keeps recent changes, not distinct rows. At a high rate it forgets a cold
row that a map of the same size would have kept, and that row costs a RocksDB read.

## Each row once

That price turned out to be half of the apply step. At 110,000 changes a second on 500,000 items, RocksDB reads
took 3.1 to 8.5% of a node, although every row would have fitted in a quarter of the memory that the log used.

| Option | Why not, or result |
|---|---|
| One array for each row, overwritten in place | The simplest, but 1.5 million objects to mark in each cycle of the collector. Not built |
| Slabs by size class | Evicting by page fails when every page holds an unstored row. Not built |
| **Pages of slots, overwritten in place, cleaned from the oldest** (`4907027`) | Apply fell from 14.2% of a node to 5.2% in one profile, and to 9.6% at a higher rate. Cheaper row decoding came with it |

The log of changes now holds only notices and large values. An entry names its item's previous sequence, so a fetch
sends an item with its first change, and skips the later ones without a lookup.

A write-back must store one moment while rows are overwritten. Copying them all in one task was built first
(`4907027`) and [held the loop too long](stalls.md). Now the loop and the worker take turns, a page at a time,
and a row that changes before its turn is copied early.

With the rows on the heap, RocksDB's own memory went from a third of the heap's size to a tenth. On a node of
4 GiB, memory outside mapped files then stayed at 1.9 to 2.0 GB for half an hour, where it had grown from 2.3 to 2.8.

Write-backs, flushes and compactions are still 11% of a node. Ingesting each write-back as a table file would save
perhaps a third of that. It was not built: RocksDB's file writer drops what it writes from the page cache by default, and
a shard larger than its cache would then read cold rows from the disk, on the loop.

The forced write-back before each page of a scan was suspected of the stalls, and cleared: at a high rate it adds one
write-back to about ten.

## Commits cost by the round

A commit cost about 1.9 ms of CPU across the cluster whatever it carried (`journal/shared-log.md`). A
shard has one entry in flight, so batches grow by themselves, but a fast disk still allowed 200 rounds a
second. Now an entry with many live changes is followed by a gap of up to 15 ms. A fixed gap would have
slowed a client that waits for each answer, so a gap that gathers nothing switches itself off for a while.
Its gain was not measured apart from the other changes of that hour.
