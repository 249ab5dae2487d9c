# Staging in half the room, and outside ranking's memory

## The problem

A machine of 8 GiB and 24 GB must hold 7.1 million items. Staging took 1,400 to 1,554 bytes an item, of which 1,061 were four large values stored plain. A first
load of 6 million wrote 72 to 80 GB on each machine. The row cache took 0.69 GB of the heap, however few of the rows it held. And every compaction, scan, copy and scrub went through the
page cache, while searches were bound by 8,000 major faults a second.

All figures are from one run each, on a machine at a load of about 100 on 32 cores. Bytes are sound. CPU times differ by a tenth or more between runs.

## The bound

A row is 241 bytes, its values pack into 375, and RocksDB adds about 21 for each of five keys: 720 an item.

## Packed values (`40cc2e88`)

Staging now uses search's codec, which became the module `packing`. It packs on the write-back's worker and unpacks on the readers', so the loop, the log and the wire are as before.

The trap was the vocabulary, which must be as durable as the rows. Each word is a key of the same store, in the batch that first uses it. So a crash, a snapshot, a copy to a peer
and a checksum needed no new code. Each replica numbers words for itself. A first design stored words in chunks that were rewritten as they grew. It was dropped on paper: a batch that was
gathered before a migration's page, and written after it, would have replaced a chunk by a shorter one. Keys that never change cannot do that.

The vocabulary's hash had one random seed for each process, and decides which words get numbers. It now takes the node's generator, or a copy's pages would differ between replays of one simulated seed.

| One node, 700,000 items; for an item | Before | Packed |
|---|---|---|
| The store | 1,401 B | 713 B |
| Written by flushes and compactions | 3,612 B | 1,256 B |
| Their CPU | 15.7 µs | 7.8 µs |
| The workers' CPU | 71.5 µs | 78.7 µs |
| The node's CPU, with its start and its compiler | 388 µs | 384 µs |

**So at this size packing gains room and no time.** I had expected compactions to be much of a load. They were 4% of it here, and 44 µs an item in the trial below, which has a dense shard's shape.
A load of 20,000 items a second leaves 100 µs for everything. In a profile of the load, reading JSON was 27% of the Java samples, indexing 20%, applying 12%, and write-backs 6%, with packing.

## The shape of the store (`bea37d15`)

RocksDB alone, with 7.1 million items and every size divided by eight. After the load come two changes an item, spread evenly, a quarter of them with a large value.
The writer waited for compactions. CPU is that of flushes and compactions. The level after the changes depends on where in its cycle the store was.

| Values; flushes a compaction; base level in MB; growth | Load: µs; bytes written | A change: µs; bytes written | Disk an item after the changes; its peak |
|---|---|---|---|
| Plain; 8; 256; 10, as in 0.4.0 | 43.7; 9,205 | 11.6; 2,287 | 1,571; 1,695 |
| Packed; 8; 256; 10 | 29.1; 4,195 | 11.1; 1,880 | 824; 927 |
| Packed; 8; 1,024; 10 | 18.7; 2,695 | 8.1; 1,314 | 836; 1,157 |
| **Packed; 12; 1,024; 10** | 13.2; 2,115 | 7.3; 1,186 | 934; 1,217 |
| Packed; 12; 2,048; 4 | 10.8; 1,643 | 9.3; 1,356 | 995; 1,412 |
| Packed, with universal compaction | 15.3; 2,332 | 3.7; 734 | 1,124; 1,368 |
| Packed, values from 90 bytes in blob files that are never collected | 19.6; 1,404 | 8.4; 553 | 1,521; 1,579 |
| Packed and keyed by their sequence; 8; 1,024; 10 | 12.8; 2,082 | 7.8; 1,208 | 792; 1,086 |

Fewer compactions cost room, so with under 5 GB free a store compacts after four flushes. That setting was not measured.

Compressing cold tables is gone. A busy store never got to it, and it tripled the cost of a row's read. An idle one reached 914 bytes, which is more than a busy one takes after a load now. It is in the history, at `40cc2e88`.

## The page cache

| Way | |
|---|---|
| Direct I/O for everything | It cannot be switched while a store is open, so a small store would pay a read of the disk for each cold row. Some file systems refuse it. Not built |
| Direct I/O for flushes and compactions | It leaves scans, copies, scrubs and reads of rows in the cache. Not built |
| **Advising the tables out every two seconds** | One rule covers all of those, and does nothing while everything fits |

The stores may keep two fifths of the memory, less what ranking needs for as many items. Rows stay longest. With 8 GiB that is everything up to 3 million items, and 0.35 GB at 7 million.
A node that was told it had 1 GB migrated, rebuilt its index from, and split a store of 1.3 to 2.1 GB. Once it had started, it had about 10 MB cached at the median, and 343 MB at most.
**What searches gain from this by itself was not measured,** since the machine at hand is never short of memory.

A whole scan would then have read each block of values alone, so it now reads them in ranges. That was not timed.

The row cache gives up 128 bytes for each row, down to 256 MB. A fixed 256 MB would not have held the 500,000 rows of a small cluster. RocksDB's indexes and filters, about 10 bytes an item by
estimate, stay outside its block cache, where a small cache would drop them again and again.

Writers' windows now stay open across write-backs, and closed ones are read ahead. Lists of debts and links are still read on the loop, but their blocks now stay in the block cache.

## Storing a value once (`b1cff373`, not kept)

The log of values can be RocksDB itself: a cell's last sequence names its value, so a key of (sequence, group) never changes and a row needs no pointer. Search stores that name in place of the value.
The trial works for one shard in one process, and passed the benchmark's checks. It has no floor from search's views and checkpoints, no migration and no copies.

400,000 items, then 40 s of 2,000 changes and 300 searches a second, all fetching, with everything cached and no rehearsal:

| Search borrows | Nothing | Vectors | All large values |
|---|---|---|---|
| Staging; search's records, in bytes an item | 723; 663 | 730; 463 | 711; 305 |
| Both copies in all | 2,145 | 1,962 | 1,840 |
| Query threads, CPU seconds | 12.3 | 11.9 | 13.3 |
| Searches refused, of 9,000 | 0 | 86 | 1,222 |

The machine's load differed between the three runs, so the last row may be noise. Borrowing saves a sixth of the disk. It costs a second cold read for each hit and each change of text, on machines
whose limit is their page faults. It turns every scan into reads at random. And it ties a search replica to one store, which a copy from a peer replaces. Without it, 7.1 million items come to 15 GB
and 9 million to 19. So both keep their own values. What only borrowing would give is room for a second index at that size, and [sharing the first one's files](shared-second-index.md) gives that.

## Migrating and splitting

A plain value is told from a packed one by its first byte, so an old store opens as it is, and is packed in place while it serves.

**At first that made it larger.** A million items of 0.4.0 went from 1,348 MB to 1,790, and stayed there: the packed values rested in a level that was not full. After a split the parent still took 1,645 MB, for half
of the items. I had assumed that removals would set off compactions. Now the migration compacts each range behind it, and a split's parent compacts what it handed over.
That first run was killed twice during its migration, and all 12 million values were then compared and right.

With the compactions, 400,000 items went from 484 to 278 MiB, with a peak of 735. Their split left 141 and 150 MiB, with a peak of 433. Every value was right after each step.

Later a folder of 0.4.0 with 5 million items, 16.3 GB after its load, was opened on two cores with the options of an 8 GiB machine, and killed after 45 and 150 s. The old index goes first, so the folder
never took more than it began with: staging peaked at 7,322 MB, 5% above its start, and ended at 3,485. The process's own memory peaked at 2.5 GB. Searches were back after 381 s, since each kill started the scan again.
Of 300,000 items that were then sampled, all were right. The page cache was not limited.
