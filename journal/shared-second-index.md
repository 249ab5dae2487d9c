# A second index on a full machine

## The problem

A machine of 24 GB allows about 2,900 bytes for each of 7.1 million items. Staging takes 750 to 930, and a search replica 1,410. A second index made it 3,600 or more, so no rule of hiding could be changed there.
Its files would also have halved the page cache that ranking has.

## Options

| Option | Bytes an item during a build, with staging at 850 | |
|---|---|---|
| Two whole indexes | 3,670 | As before |
| Both borrow all large values from staging (`b1cff373`) | About 3,000, by that trial's sizes | It costs a second cold read for each hit, always. See [packed staging](packed-staging.md) |
| The second shares the first one's records | About 3,030, by arithmetic | Not built by itself |
| Rebuild one copy of three at a time | 2,260 | Searches lose a third of their machines, and then two thirds. Not built |
| **The second starts as hard links to all of the first one's files** | 2,260 and what changes: 2,900 at the peak if all text does | Kept |

So storing a record once a machine is not needed for this, and that trial stays unmerged.

## How it works

The first index offers its files as it does to a peer, but they are linked and not read. The copy is opened, the fields that the new configuration indexes differently are emptied, every item is marked, and the
folder is renamed into place. The usual scan follows. A marked item is compared with the record that comes, and only what differs is written. Items that the scan does not reach are removed.
So the result rests on staging and the new configuration, as before, and no list says which kinds of change may keep what.

An earlier entry called hard links wrong here, since a free log file is written over. It is now removed if it has a second link, and so is a file that would have been cut down in steps.
A test with that guard taken out found the other index's records damaged.

Every index starts so, however small. A path that only large shards took would hardly ever be tested.

## Figures

One node on two cores, with 5 million items and no traffic, on a machine at a load of 50 to 120. One run each. The change retyped a number, changed a rule of hiding, and changed `phrases`, so **all text was indexed again**.

| | The change | Its rollback |
|---|---|---|
| The index before; both at the peak | 6,322; 9,537 MB | 6,736; about 9,300 MB at the end |
| Until the files were linked and emptied | 11 s | 12 s |
| The whole build | 323 s | 289 s |
| The process's own memory, at its peak | 2,870 MB | 2,850 MB |

Two whole indexes would have been 12,600 MB. The old way was not timed at this size, and neither way was run on a machine that is short of page cache. There each item's record is read once, at random.

The columns are not shared, so memory for items doubles: 2.2 GB at 7.1 million. The room for items grew from 2.5 to 3 GB on such a machine, or it would have refused new items during each build.

## What it found

Giving a build up on a full disk sent the simulator down a path that only a full heap had taken, and showed [an old loss of rows](bugs/second-index-skips-pages.md).

## One scan, and no read of a record that stays

A second index of 7 million items took about 20 minutes under load. Three causes were found by reading.

| Cause | Change |
|---|---|
| Each replica had its own scan, so the leader read, unpacked and assembled every item three times, one page after the other | `SharedScan` reads each page once, a few pages ahead. It begins when all replicas have asked, since a page must be as new as the newest of them |
| Each replica read every stored record, in the order of hashes, which on a full machine is a read of the disk for each item | The assembler marks the records that the old configuration would make too. If the replica holds that very sequence, it indexes the values that came, and reads nothing |
| One page without an answer in about 4 s began the scan again | That page is sent again |

A second index therefore no longer mends a record that is wrong in the first one. The audit does that.

**The gain is not shown at size.** On four shared cores, with 500,000 items in the page cache and cold nodes, one build took 70 s before and 67 s after. The leader's CPU fell from 104 to 89 s.
Compiling and opening the index twice took most of that time. Neither cause can be seen at that size. In the second run, freshness p99 was 7 s on those starved cores, and the cause was not traced.
A later build, with 30 s of warming up and a faster opening of indexes, took 41 s and had a freshness p99 of 172 ms.

A new assembler still begins the scan again. The replica could report where its scan stands.
