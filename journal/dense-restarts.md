# Starting a dense node again

## The problem

After a kill, three machines with 7.1 million items took 187 s to be healthy ([dense runs](dense-runs.md)). The loop replayed up to 170 MB of log onto rows that it read one by one. A search
replica whose checkpoint was older than staging's store then needed a scan of every row, since the notices were only in memory. The same scan followed each copy from a peer.

## What was changed

| Change | Why |
|---|---|
| A shard of over a million rows syncs its store after 40,000 changes, at most every 15 s | It bounds the replay. The log is not freed by it, so a member that is behind needs no copy sooner than before |
| A replay reads eight entries ahead, on workers | The loop serves the node's other groups meanwhile |
| The store lists the item of each of the last million changes, in a ring of 1,024 keys | A catch-up reads the rows that changed. A write-back of over a quarter of the rows lists nothing, so an early load pays nothing |
| A batch's records are asked of the kernel together, where the writer has no note of them yet | After a start it has none |
| Saved cells and ids are replayed in batches whose cache misses overlap | They were half of opening an index |
| A scan reads large values in ranges once it needs one for each eight rows | It did so only for an empty replica. On real machines, a replica that fell behind in a first load spent half of the workers' CPU on reading them one by one. The gain was not timed |
| Copies go at 32 and 64 MiB a second, where they went at 24 and 48 | At 7.1 million items the rates alone took 3.5 to 4.5 minutes. Now they take 2.5 to 3.5 |
| A list of work that the store lacks is not looked for again, and a long list of debts is read on a worker first | A leader polled those lists on the loop at every step |

## Figures

One node on two cores, with 5 million items in one shard. It took 2,800 changes a second for 100 s, was killed, and started with none of its files cached and no rehearsal. One run each, on a machine at a load of 45 to 100.

| | Before | After |
|---|---|---|
| From opening its port to leading the shard | 23 s | 4.4 s |
| Reads of the store on the loop, meanwhile | 127,770 | 12 |
| Until it was healthy | Not taken; under 87 s | 31 s |

Of those 31 s, the JVM took 4, saved columns 11, checksums of segments and runs 7, and the table of ids 3. The batches came after that run. On the same cached files they took a start from 26 to 23 s, in one pair of runs, which is within the noise.
What the lists gain was not timed: a test shows only that no scan is needed.

### A copy and a split

The same node was split in two, with no traffic. The child served after 234 s, and the parent had dropped its half after 348. The folder went from 10.5 GB to a peak of 16.0, and ended at 10.7.
So the child takes a little over half of its parent, and at 7.1 million items it must go to other machines. The parent itself grew by at most 0.5 GB.

Then an empty node joined, beside 2,800 changes a second, at a load of about 110. It had both staging stores, 3.7 GB, after 210 s, which is 20 MB a second and below their rate. It had one index's 3.7 GB after 87 s.
The other index was [refused and built from staging](bugs/second-copy-from-one-peer-scans.md), and was under half done after 294 s. The sender grew by at most 0.7 GB. All checks of the answers passed, and freshness reached 3.7 s.
After the fix, an emptied node of three, with 900,000 items in three shards and no traffic, took all three indexes from peers, and was whole after 30 and 35 s. The large run was not repeated. At these speeds 7.1 million items would take about five minutes, for staging.

## What was tried or weighed, and not kept

| Option | Why not |
|---|---|
| RocksDB's own log, so that a write-back survives a kill without a flush | It writes every row twice in a load. More flushes cost about 1% of a core, by arithmetic |
| Lists of hashes in place of ids | A third of the size, but a seek by hash cannot use the tables' filters, and so reads every level |
| Save eight bytes of pages again for each byte of changed cells, and not three | A start would replay far fewer cells, which still take 5 s after merges. But checkpoints then wrote more than their test allows |
| Read a spread's old copies ahead too | A wrong guess that a ban read them on the loop. A test with cold rows counts under 30 reads there without it, and 6,999 with no reading ahead at all |
| Direct reads of staging's tables | A cold row took 73 and 76 µs of CPU, against 87 and 79 through the page cache. That is too little for a setting that cannot change while a store is open, so the tables are still advised out |
| Read a staging copy's next page while the receiver writes the last (`5e9aac1b`) | A store of 209 MB took 9 to 10 s, against 8 to 11 without. The machine's load was 150 to 190, so a gain could have been hidden |
