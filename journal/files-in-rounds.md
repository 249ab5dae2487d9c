# Files in rounds

## The problem

[A closed load](closed-loads.md) copied everything at its end. On 75 real machines with 4 million items a shard, the items were in after 287 s, the cluster opened at 354 s, and it was whole at 438 s.
A builder that was lost cost all of its work. A second fleet, with 3 million a shard on slower hosts, showed what decides at scale: half of the shards were in after 250 s and the last after 413 s, and one copy of a store then took 217 s.

## The bound

These are from the second fleet's samples, in µs of a real machine's CPU for an item. They include the network's tunnels, and leave out the compiler.

| | The builder | The leader | The follower | HTTP, anywhere |
|---|---|---|---|---|
| The load itself | About 80 | 72 | 50 | 45 |

That is 22,000 items a second on three machines, which is the peak that the first fleet reached. Sending a gigabyte costs 4.5 s and receiving it 6.5 s, and an item has 1,180 bytes of index.
So a copy costs the builder at least 5 µs an item whenever it is made. Sending during the load gains only if it sends little more, and if the fullest machine does less of it.

## The options for the index

| Way | For the builder, µs an item | Outcome |
|---|---|---|
| All at the end, to both | 11, while nothing else runs: 75 s for a full shard | As before |
| Rounds to both | 13, beside the load | Built first. By the arithmetic above it gains next to nothing |
| **Rounds to one, which passes them on** | 6 | Kept |
| Only the records in rounds | 3, and 4 at the end | Not built. It leaves nothing to open when the builder is lost |

I had guessed that merges and saved columns would make rounds send 1.7 times the index. In a load of 3 million items they sent 4,165 MiB for about 3,550, which is 1.17 times.

## How it works

- **A round** is one of the builder's checkpoints, less the files that the receiver has. A file is known by its path, its size and its *origin*, a random number of one open index. So after a restart of either end all is sent again.
- **A round that breaks off spoils nothing.** Each file gets its name when it is whole, and the checkpoint comes into place last. The files wait beside the replica's own index, which stays open and empty, so the replica answers probes as before.
- **The first generation that arrives ends the collecting.** The replica takes a last round from the builder, and a second if that checkpoint was old. If the builder does not give it, the replica opens what it has. So the end of a load and the loss of a builder are one path.
- **Collected files count as a start** in the choice of a builder, whatever their sequence. They beat an emptied builder, and never a sound one whose last answer is merely older.
- **A restore and a split's child** use all of this once an index takes 64 MiB. Smaller ones are built three times, and so need no wait. The resting replicas drop what they have indexed by then.

## Staging's store

The copy went key by key, and its scan merged the dozens of tables that a load leaves. It now sends the files, through the same pages, sessions and log (`StoreImage`). The source holds them open, and verifies each table before it sends it.
This serves every copy of a store. A copy now has its source's uncompacted tables, and compacts them itself.

Tables could go in rounds too. That was not built: the compaction after a load replaces them all, and the next leader has other files. A shard that has had no write for 15 s copies its store at once, so only the last shards do so at the end.

## The slow shards had idle cores

I had taken a slow shard for one with a full machine. In the samples, several had over half a core idle on all three, and were committing 80 to 97% of the time, at 53 to 88 ms an entry.
A follower hears of a commit with the next entry. It applied the old entry first, and only then began the new one's fsync, so its work and the leader's took turns. It now answers first, if the entry has 128 KiB or more.

## Measured

Three nodes of two cores each, with one shard, 1.2 million items and no TLS, on a quiet machine. The builds took turns. A *slow* node was stopped for 12 ms of every 30.
One of the old build's three runs was lost to a time limit, on a host that was busy. The new build has other changes too, and the three changes here were not timed apart.

| Seconds from the first item | Items in | Open | Whole |
|---|---|---|---|
| `e2f92bd8` | 58, 59 | 73, 77 | 74, 78 |
| New | 55, 60, 62 | 64, 72, 71 | 71, 73, 72 |
| `e2f92bd8`, with a slow follower | 71, 75 | 91, 92 | 94, 95 |
| New | 67, 80, 70 | 82, 92, 89 | 84, 97, 91 |
| `e2f92bd8`, with a slow builder | 89, 104 | 106, 121 | 110, 128 |
| New | 102, 101, 100 | 110, 109, 109 | 111, 111, 112 |

**At this size the gain is small.** With sound machines the wait for the opening fell from 15 to 18 s to 9 to 12 s. The follower's early answer shows no gain here, and only a fleet can judge it.
What matters is that the wait hardly grows. With 3 million items on one crowded core a node, the last files took 4 s, the store 22 s, and the cluster opened after 18 s and was whole after 24 s. Opening the index was 13 to 18 s of that.

A restore of 1.5 million items was built once on three real processes, and an audit after a split of it found all replicas equal. That child stayed under 64 MiB, so a child has been built once only in the simulator.
So has a power cut in a load, with one disk lost afterwards (`BuiltOnceTest`).

## On real machines

Each is one run, on slow hosts. On three machines, a full shard's 7.1 million items were in after 557 s. The cluster opened at 577 s, and was whole at 640 s.
**That is 11,089 items a second, and the aim of 16,000 is missed.** The least free disk was 5,990 MiB.
Each of the three had 0.4 to 0.5 of a core idle, and lost 0.1 to 0.2 to its host. The leader was committing 78% of the time, at 42 ms an entry. In a third of the samples the backlog stood at its bound of about 3,000 items, which is a quarter of a second.
So the stages probably wait for each other's pauses. 
The builder sent 14,518 MiB for an index of about 8,400, which is 1.7 times. So my first guess was right at this size, and the local run misled me.
By the bound that costs the builder about 9 µs an item, against 11 at the end. The rounds then buy a quick opening and a cheap loss of the builder, and little time in all.

On 75 machines with 2 million items a shard, the last shard was in after 279 s, the cluster opened 21 s later, and it was whole after 323 s. All but one shard were in after 220 s.

## A second index is not built once

It shares hard links with the first index of its own machine, and another machine's files share none. Shipped, it would take a full machine to 22 of its 24 GB. Nor would it be quicker, since the builder does what each replica does now, beside the same searches.

With 700,000 items, 800 changes and 500 searches a second, the old build took 50 and 51 s. I tried pages of 2,048 rows, to seek less often in staging's tables, with their records built off the loop. **That took 56, 57 and 67 s,** so the pages have 512 rows again.
The records are still built off the loop, which was not timed alone. In a profile on one core a node, the leader was full and the other two had a third idle.
The leader also took 55 s to take over its files, missed the shared scan, and needed one of its own. That scan waits only 30 s for a replica, which is too little for a full leader. **A full shard was not timed.**

## Imports

A user's first load was one import for each group, so each item was read back, stored and indexed several times. `--group` now takes several.
With 1.5 million rows of four groups in a closed load, and all on four cores, that took 39 s against 70 s, in one run each.

The command kept six batches under way. It now keeps two for each shard, which it learns from its tokens, and spells its lines beside the reading thread.
Against a stand-in for 128 shards that answers after a second, rows of one number went at 20,000 a second before and 353,000 after, on four cores and in one run each. The reading thread takes 1.9 µs a row, which bounds one command at about 500,000.

## What went wrong

- The first rounds began only on an empty replica. But a replica has always applied the configuration's entry, so none was empty. A test that counted the records indexed after a lost builder found that.
- A new leader has not heard whom to leave out, so on the fleet a builder began to copy the whole store at each change of leader. The leader now refuses the pages once it has heard.

## What comes next

- Cut the power in a load on real machines. Time the loss of each of its nodes there, for which the manual has only an estimate.
- Find why the last copy was whole only 83 s after the last item. All files had come after 24 s.
- Find what the rounds send twice at full size. If it is merged segments and saved columns, make most rounds of records alone.
- **A slow builder keeps its part.** Its heir could take over as from a lost one, at the price of a scan and of a store's copy to the slow machine. By the bound that pays below two thirds of the usual speed, and the mark of a slow node is set at three quarters.
- A load's backlog stopped at about 3,000 items. [That bound is lifted](wide-closed-loads.md#a-deeper-backlog), and the same entry has a second index of 4 million items.
- Loading the same rows again ran at 5,000 items a second a shard. Each row is then read, from dozens of tables.
- A change of `phrases` or `analyzer` alters no record, so each replica could index its own records again, with no scan.
- PostgreSQL's and Kafka's first loads were not timed.
