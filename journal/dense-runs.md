# Runs of one dense column

A column is a shard's three machines, each with two cores and 8 GiB.

## What stalls a full machine?

With six million items, nodes of 0.4.0 stalled for 2 to 10 s and were taken for dead. The suspects are the collector, page faults on the
loop, write-back, and the compaction of huge pages. A large machine cannot tell them apart, even under a memory limit: its kernel always
has free huge pages, and its limits for dirty pages are those of 125 GB. So this needs three real small machines, and one for the load.

One run of `099de76d`, whose storage is 0.4.0's, with default flags, and so with three shards. Each thread's state and kernel stack were
sampled four times a second, beside the collector's log and the kernel's counters.

| | What it showed |
|---|---|
| The first load | 8,500 items a second up to 3.3 million, and 5,000 after that. **It stood still at 5.95 million,** short of heap, and was stopped. Each machine wrote 72 GB. |
| The stalls | **They did not come.** No pause of the collector reached 100 ms, except that of a heap histogram (545 ms); there were at most four direct compactions in 5 s; and the loop was seen waiting in the kernel once, in `mmap`. |
| Heap at the end | 2.1 GB live of 3.2: `long[]` 1.07 GB, `byte[]` 0.72, `int[]` 0.23. The process held 4.15 GB, which left 3.5 GB of page cache. |
| Disk at the end | 17.1 GB: staging 7.8, records 3.7, text 2.6, vectors 1.9, checkpoints 0.5, keywords 0.3, log 0.2. |
| CPU in the load, in % of a core | Workers 50, loop 30, HTTP and TLS 19, compactions 5 to 60, merges 5 to 40, made-up searches 10 to 28. A fifth to a quarter of all was the kernel's. |
| Refused bulk batches | While none was admitted, each node still spent a third of a core on reading them. |
| 4,000 searches a second offered, a tenth fetching, no changes | 1,469 answered, and the rest refused. Each machine took 4,000 to 9,000 major faults a second, and the kernel had half of the busy CPU. A split had begun by itself, and made two nodes short of disk. |

So the cause of the stalls is not known yet. The earlier run had one shard, whose merges and checkpoints are three times as large. What
limits this one is plain: the heap ends the load, and the page cache the searches.

## Do 7.1 million items fit now?

Staging packs its values, and the index's columns have left the heap. Whether ranking's pages then stay in memory beside a live load
depends on a real machine's page cache, so this again takes three small machines and one for the load.
