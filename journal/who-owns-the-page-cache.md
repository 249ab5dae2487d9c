# Who owns the page cache

## The problem

Three machines of 8 GiB with 7.1 million items [took 1,500 to 3,000 major faults a second each](dense-runs.md). Ranking's files are 3.5 GB and would have fitted, but records held 1.7 GB of the cache.
Both are mapped with the advice of random reads, and Linux counts no use of a page through such a mapping. So a posting that every search read aged as fast as a record that was read once.

The large machine at hand is never short of memory, and we did not limit it. **So only the figures from real machines below say anything about evictions.**

## Keeping ranking's files

| Way | |
|---|---|
| Map them without the advice (`3bbe61b8`, removed) | It gave 12 to 24% more searches, but each fault then reads the disk's whole read-ahead, which is 8 MB there |
| `mlock` | It needs a privilege, and turns a shortage into a killed process. Not built |
| **Send them to `/dev/null` every ten seconds** (`1b3d6f2a`) | A read marks a page as used, and `sendfile` copies nothing. Kept |

A small C program measured a pass at 26 to 42 µs for each cached MB, with small pages or huge ones, and once at 107. A missing MB took 76 µs of CPU, and 384 of 400 MB came back as huge pages.
Asking for missing pages through the mapping, as the end of a merge did, gives small ones.

On real machines with that change (`c037eea1`), text, keywords and vectors were **wholly cached** on the one that was looked at, with 1.6 of 4.6 GB of records beside them. A column took 400 major faults a second, and
the thread took 0.4% of a node's CPU. Other changes landed in the same build, and the process was smaller than in earlier runs, so the fall in faults may not all be this one's.

Where the files do not fit, each loses its middle. The first version kept small files and the starts of large ones, which would have dropped dictionaries first.

## Reading records past the cache

| µs of CPU for a missing page, in a C program on a busy virtual machine | Alone | 12 at once | 64 at once |
|---|---|---|---|
| `madvise` for each, and then a touch | 36.5 | 11.0 | 9.8 |
| One `io_submit` of direct reads | 34.5 | 6.5 | 4.5 |
| The same, opening the file for each read | 40.9 | 9.6 | 7.1 |

The last is what `2ea4bb0a` does, since a node has over a thousand files of records. **We had expected it to be far cheaper, and it is not.** In two alternated pairs of `bench-queries` with records dropped from the cache,
exact cosines took 8.0 and 7.8% of the words' CPU through the cache, and 8.7 and 7.2% past it. Neither includes what it costs to reclaim a page.

A cache that holds a third of the records saves a third of the reads. So direct reads begin only once ranking takes two thirds of the cache. What they give there is that records evict nothing. An entry that is wanted twice within some
thousand reads goes through the cache, so popular hits stay fast. Any failure of a direct read falls back to the mapping, which reports damage as before.

A fetch used to ask for every changed value of its hit, and now asks only for the groups that it shows. That was not timed.

## A second index

During one, [the process grew from 3 to 4.5 GB, and faults reached 7,000 a second](dense-runs.md#does-upkeep-work-on-a-full-machine). By reading, there were four causes:

| Cause | Now |
|---|---|
| Each item's record is read once, at random: 7.1 million pages, or 29 GB through a cache of 3.5 | Read 64 at a time, past the cache |
| A merge read its sources by the mapping for random reads, so one that had been evicted cost a fault for each 4 KB | A merge maps them again, for reading in order |
| The new text's files, 2 GB, aged as the serving ones did | Only an index that is being searched is kept. A new one is read in as soon as it is searched |
| The second set of columns takes 1.15 GB | **Not changed** |

Sharing the columns' pages until they are written was dropped on paper. A page has 4,096 items, so a column has only 1,733, and 2,800 changes a second reach all of a busy column's within seconds. Deletes and new items reach the rest within minutes.

## Storing a record once a machine: not built

[A trial](packed-staging.md#storing-a-value-once-b1cff373-not-kept) for one shard in one process exists, with no floor from views, no migration and no copies. We did not make a product of it.

- It saved 305 of 2,145 bytes an item, or 2.2 GB of a disk that 7.1 million items fill to 15 or 16 of 24.
- It would save no memory. On the real machine above, staging had nothing in the page cache, so no value is cached twice.
- A hit would need its row from search and its values from RocksDB: two reads of the disk, one after the other, where it has one. Reads of records were already 7.7% of a dense node's CPU, and fetches the slowest step.
- An exact cosine would be a lookup in RocksDB, at 28 µs or more for a cold key, against about 10.

With vectors at full precision it would save about 550 bytes more, and the disk would then be the reason to look again.
