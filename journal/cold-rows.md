# Reading a batch's cold rows at once

## The problem

On full machines no row of staging is in the page cache. Reading them took 19% of the CPU on 24 real machines, and 28% right after a load. Half of that was the kernel's: each read told the disk, slept and woke by itself.

## The options

| Way | Outcome |
|---|---|
| RocksDB's own parallel reads | Its Java library is built without `io_uring`, so it reads one block after another |
| More threads | Each read would still sleep and wake |
| Guess a row's place from its hash | Off by about ten blocks in a table of 32 MB, by calculation, and it does not say which table |
| Read the tables without RocksDB | Answers would then depend on our reading of its format |
| **Tell the kernel which blocks are coming, and then let RocksDB read** | Kept. It is only advice, so it may be wrong |

RocksDB does not say where a key's block lies. So the upkeep thread reads each new table's keys and its index, and keeps a filter and the blocks' offsets, in under three bytes a row (`RowBlocks`).
It does so only for stores that do not fit in the page cache. `ColdRowsTest` fails if a new release lays the index out differently, and the store would then read as before.

The library's call for many keys gives null for a key that it failed to read, just as for a missing one. A damaged row would have passed for a new item. So each null is asked for again by the call that throws.

## Measured

One store of 3 million rows, dropped from the page cache, on a busy machine. The two ways took turns, 100 batches each. Each cell is CPU; wall time for a row, in µs.

| | One by one | At once |
|---|---|---|
| 60 waiting tables, 32 rows | 106; 210 | 73; 97 |
| The same, 128 rows | 92; 181 | 48; 63 |
| Compacted, 32 rows | 78; 192 | 46; 52 |
| The same, 128 rows | 67; 133 | 28; 31 |

So a worker now takes 128 rows before a second one helps. The advice, the call for many keys, and passing the block cache by were not timed apart. Large values are still read one by one.

## One call for all blocks (`4f514a92`, not kept)

On a real shard's leader, advising took 3.3% of the CPU, since each block told the disk by itself. One `io_submit` of buffered reads that may not wait tells it once.
The two ways took turns on a store of 1.5 million rows, on a busy machine. Each cell is CPU; wall time for a row, in µs.

| Rows | Advice for each | One call |
|---|---|---|
| 4 | 86; 366 | 86; 429 |
| 16 | 40; 124 | 37; 141 |
| 128 | 26; 42 | 27; 67 |

It saved nothing here, and the disk began later. It was not tried on a small machine. There, three fifths of the reads' cost lay outside the kernel, much of it in the filters of a load's waiting tables.

## At the full size

With 900 million items, each leader read 8 KB from its disk for each of 2,500 rows a second, and three quarters of those were bulk rows. That took 0.2 to 0.3 of a core, on threads that go ahead of searches. Neither of these remedies has been tried:

- RocksDB's usual block of 4 KB is not aligned, so it probably costs two pages. Aligned or smaller blocks would need new tables, and `RowBlocks` must still find them.
- Bulk rows could be read on threads of the usual priority. That may slow an import, and only a fleet can show by how much.
