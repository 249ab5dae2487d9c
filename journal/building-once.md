# One search copy indexes a first load

This design was [removed](two-copies.md), since losing the builder stopped searches. Commit `63db10ec` holds it.

## The problem

Three real machines of two cores [loaded 10,300 items a second](dense-runs.md), and the aim is 20,000. Their profiles had the index at 46 to 50% of the CPU, and
[made-up searches](load-debt.md) at 10 to 20%. On 24 machines, the index of one slow machine set the pace of all. In one column a slow copy was left behind, and was still scanning minutes later.

## The options

| Way | Outcome |
|---|---|
| Remove steps, and let every copy index | [Built](first-loads.md) [twice](loaded-tables.md). No method has over 3% now. What I could still name came to a tenth, by estimate |
| Deal chunks of one shard out to three builders | Not built. Words, ordinals, common keywords and vector centres are each replica's own, so one index cannot take another's part |
| One copy indexes, and the others copy it at the end | Not built. It sends the least, but the end would take a minute or more, and losing the builder would lose the whole index |
| **One copy indexes, and the others copy its new files in rounds** | Kept |
| Ship staging's tables too | Not built. Packing and writing them is 8%, and every replica must still log and apply each row |

## How it works

The shard's leader names a *builder* (`FirstLoad`), and the assembler passes the name on while that replica is at the cut. Each other replica may then *rest* (`Rest`): it closes its index, and every 15 s
fetches one checkpoint of the builder's. Files that it has already are linked. So its folder is always what a crash of the builder would have left, and ending a rest is a restart.
No rule about writes, views or the cut has changed, and rows take the same way through the log.

- **A file is known by its origin, path and size.** The origin is a random number of one open index, in which a name is never used twice and a file only grows. Each part of the index now names its checkpoint's files.
  [Sending the whole folder](copies-from-files.md) would have sent every unfinished merge again in each round.
- **The receiver remembers each file's inode and time,** since its own index may have been opened, or built anew, between two rests.
- **A resting replica counts the memory that its index will take.** Otherwise a node that builds one shard of three would admit three times what it can open.
- **The leader decides, and not the assembler,** which changes whenever the cut stands for 2.5 s. My first version counted the load from the leader's election, and one shard of three never rested, since its leader had changed.
- **Speeds count half.** On real machines of speeds 3,331, 2,544 and 2,522, the first got two of three shards, and one machine was mostly idle. Leading a shard costs about three times what I had guessed, so at first a leader was made the builder too.
- **A builder asks clients to spare it,** with a header. Reading JSON was 16% of a real builder's CPU, while the other two machines had time to spare. A slow machine asks too.

## The price

While the others rest, the shard has one search copy. If it is lost, the shard's searches and freshness wait until another has opened its files and caught up by a scan. No write is lost, since staging has three copies all along.
So there is a builder only while nothing else goes on: no live write, under 500 calls of searches a second, and four fifths of the items have come with this load. A live write ends the rest, and bulk rows then wait until the other copies have opened.
**A load beside steady live writes therefore gains nothing.** Nor does a split, whose child is filled beside live traffic, or a second index. A restore's rows are bulk rows, so it should qualify, but none was run.

A load ends 10 s after its last new item, and the others then open their indexes. `bench` counts both in the load's time. Two thirds of the opening is indexing again what the builder had on its heap.

## Measured

Three nodes with TLS on two cores each, 2 million items in three shards, one run each. The machine ran five to eight threads for each core, so its rates mean nothing.

| For an item, on the mean node | Every copy indexes | Built once, from 50,000 items a shard |
|---|---|---|
| CPU | 146 µs | 109 µs |
| The same without the compiler | 128 µs | 93 µs |
| Workers; drains and merges; the loop; HTTP | 43; 21; 29; 20 µs | 30; 9; 28; 18 µs |
| Written to the disk | 4.1 KB | 4.2 KB |

A resting replica received 1.7 to 1.9 KB an item, of which about 1.2 stay. The end took 22 s here: 10 s of waiting, and up to 11 s of opening.

On real machines of two cores and 8 GiB, with 7.1 million items. Each figure is one run, on machines whose speeds differ by a third. **The aim of 20,000 is still missed.**

| Items a second | Three shards | One shard |
|---|---|---|
| Every copy indexes ([earlier runs](dense-runs.md)) | 9,900 to 10,300 | 10,000 |
| `7eb1c2f1`: built once | 11,192, with one machine building two shards | 12,813 |
| `45209770`: builders spread evenly, and no counts of words | 14,486 | 11,718, with the leader as the builder |

The header and the leader's larger weight came later. Here the header left a builder a tenth of the HTTP work, in place of a third.
With three shards, all three machines are full, and most of that is reading, logging and applying rows. With one shard the builder is full, and the others are not.

## Tests

`BuildOnceTest` runs a simulated load while the builder crashes, freezes or is wiped, the leader crashes, all crash, or a live write comes. Its indexes send all their entries in each round.
`IndexRecoveryTest` holds the real files' rounds, with a round that breaks off, a receiver that opens in between, and a sender that restarts.
Once, a real builder was killed in a load of 600,000 items. The other copies had caught up after 13 and 16 s, on a starved machine, and an audit afterwards found every replica equal to staging.
