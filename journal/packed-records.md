# More items in a GiB: packed records, narrow pages and cold tables

Whole records are no longer compressed: [numbered words](numbered-words.md) replaced that. Staging no longer compresses tables: it [packs its values](packed-staging.md).

## The problem

A search copy took 2.0 KB an item on the disk and a staging copy 1.5 KB. A record lay in up to seven places, so a hit could cost seven
reads of the disk, and every change wrote the record's whole head. On 48 machines with 1.56 million items a copy, each took 1,200 major
faults a second. Over half of the searches' faults only fetched the ids of hits that were never shown.

All timings below are CPU time on a machine that was running twice as many threads as it has cores. Pairs ran side by side on the same four cores.

## The bound

A Quillmarket record is 795 bytes and a vector of 515. Zstandard with a learned dictionary takes the 795 to about 440. Segments,
vector codes and the checkpoint add 600 to 800. So a third less needs the vectors to shrink too, and almost no garbage.

| One record at a time | Bytes | To compress | To expand |
|---|---|---|---|
| Level -1, dictionary of 128 KiB | 500 | 4.7 µs | 1.4 µs |
| **Level 1, 128 KiB** | 439 | 4.9 µs | 2.2 µs |
| Level 3, 128 KiB | 417 | 7.6 µs | 2.6 µs |
| Level 1, 64 or 256 KiB | 451, 468 | The same | The same |

Floats do not compress, but the benchmark's have four decimals, and are stored exactly in about 13 bits each. So are vectors of half precision,
in 19. **Vectors at full precision gain nothing**, and would add about 300 bytes to the figures here.

## A packed record and an amendment

One entry for each record suits hits, and compresses best, but a change must not read it. Every record in a generation carries all
versions and small values, so the cells that changed since the packing can be written from it alone, given a mask of 12 bits on the heap.
An entry's length is in its address, so replacing or deleting one reads nothing either. Cleaning packs amendments in again. Only time pays for that,
since making changes pay would have cost about one compression for every two changes of text.

Ids moved into columns, where a common prefix costs almost nothing.

| | Before | After |
|---|---|---|
| Records on the disk, 500,000 items at 20,000 changes/s | 1,913 B | 966 B |
| The whole index in that run | 2,739 B | 1,790 B |
| The whole index, 700,000 items at 3,000 changes/s on a real node | About 2,000 B in 0.2.0 | 1,420 B |
| Columns and tables on the heap, 150,000 items, half of them amended | 248 B | 158 B |
| Naming a hit, all in memory | 0.7 µs, and a page of the record log | 0.2 µs |
| Reading a whole record, all in memory | 6.0 µs, 9.6 KB allocated | **7.5 to 9.8 µs**, 5.1 KB |
| Applying a change, four pairs | 7.1 to 7.7 µs | **9.3 to 10.3 µs** |
| The same with the index's background threads and the collector | 10.7 to 13.0 µs | 12.0 to 14.5 µs |
| Applying a new item | 39 to 44 µs | **52 to 58 µs** |

On the fleet, major faults fell from 58,000 to 8,000 a second.

**The aim of losing no changes a second is missed where everything fits in memory.** A change of text now expands its record, and a new item is compressed.
Writing an amendment in one pass, touching pages with no branch on their kind, and decoding sequences without a loop
each shrank their part of the profile, but together moved the total by less than the noise. We blamed narrow pages first, and then the
requests for pages: a busy machine makes every read look slow, so each entry paid a system call. Asking only after a page was seen to be missing
gave the best of the four pairs, 9.3 against 7.1. The earlier layout is in the history, at `c782f55`.

## A change of text still reads its record

All of an item's text is one document, so a change of one group needs the others. Sending them with the generation was not built. Staging would read two
cold values for each such change, at 9 to 30 µs each, which is more than three copies spend on reading their own, and staging's values would then need the page cache.
Instead a batch asks for all its pages at once when pages are missing. That shortens the wait, and is still a read of the disk.

## Narrow pages

A page of a column holds a base and codes of 1 to 32 bits, if its values' range allows. Its odd length marks it, so a full-width read is as before.
A page that meets a value outside its range at least doubles its width, so drifting values cost six copies at most. Sweeps over narrow
pages are slower: searches in `bench-index` took 7 to 15% longer when ranked, and up to 27% when sorted, with the records' change included.
Masks of keyword fields with rare values, and documents' locations, still take eight bytes.

## Staging

150,000 items in one table:

| Compression | Bytes an item | To rewrite an item | To read a row |
|---|---|---|---|
| None | 1,417 | 5.7 µs | 8.9 µs |
| LZ4 | 1,325 | 9.5 µs | 7.9 µs |
| LZ4 with a dictionary | 1,176 | 21 µs | 14 µs |
| Zstandard 1 | 1,113 | 15 µs | 20 µs |
| Zstandard 1 with a dictionary | 1,028 | 21 to 31 µs | 19 to 23 µs |
| **Zstandard 3 with a dictionary** | 872 | 47 µs | 30 µs |

Only the last saves a third. Keys are hashes, so compactions rewrite the bottom level often, and compressing there would cost more than the rest
of a change. So compactions never compress. A thread of low priority compresses the tables that they have left alone, and busy tables stay plain with no
rule about load. A real node's 700,000 items came to 914 bytes each once it was idle.

At first a table was cold after two minutes, and the thread could take a quarter of a core. On the fleet it took a seventh of a core on every machine for over
seven minutes. It now waits five minutes and takes a tenth. Until it has passed, a new load takes as much disk as before.

## The JVM's footprint

A heap of 3.2 GB with 1.1 GB live keeps all of it from the page cache. `GCTimeRatio=4` with free ratios of 15 and 40 took a node from 3.74 to 2.78 GB in one pair,
and from 3.59 to 3.55 in another, at the same CPU. The collector shrinks the heap only after marking, so the gain is luck. It was not kept.

## Packing again was paid for too generously

On three nodes flat out, the whole product took 80,000 to 102,000 changes a second at `ec44c69`, where 0.2.0 took 121,000 to 174,000 on the same eight machines.
The index's own benchmark had shown only a third more for each change. A profile put two fifths of the index's thread in packing amended records again. "Only time pays" was
true, but the pace of 4 MiB a second dated from when cleaning was a plain copy. Flat out nearly every record is amended, so all of that was decompressed and compressed.

At 1 MiB a second (`c30b774`), by itself, alternated on four machines: 77,600 to 102,200; 98,700 to 123,600; 106,300 to 165,800; 90,900 to 101,600 changes a second.
The disk's level over a long run was not measured again.
