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

The build was `6e5ba2df` with the index's native columns (`7a861875`), with default flags and so three shards, on AMD EPYC machines whose host took up to a sixth of the CPU.
**7.1 million items fit.** They loaded at 9,205 a second, each machine wrote 47 GB, and its disk peaked at 15 to 16.3 GB. No node was short of room.

Each run had 800 changes and 2,000 bulk rows a second, unless it says otherwise, and a tenth of the searches fetched. Every check of the answers passed.

| Run | Searches offered; answered | Search p99 | Freshness p99 |
|---|---|---|---|
| 10 minutes from the load's end | 5,000; **369** | 5.6 s | **179 s** for text, and 5.6 to 6.2 s for the groups that are not found by words or a vector |
| After the fix below and a restart, 5 minutes | 700; all, but 6,883 failed in the first minute before it | 33 ms | 169 ms |
| Then 3 minutes | 24 at a time; 2,481 | 28 ms | 166 ms |
| Then 1 minute with no changes | 24 at a time; 3,144 | 19 ms | |

- In the first run the probes' own searches were refused with the rest, so its freshness is an upper bound. Acknowledgements had a p99 of 386 ms.
  **An overload cost six sevenths of the capacity.** The probes' repeated searches, 839 a second, took some of it, and the process held 4.0 GB after the load, against 3.0 GB after a restart. So the page cache was 1 GB smaller. The live heap was only 0.8 GB of 2.0.
- Ranking's files take 3.6 to 4.7 GB. Even after the restart each machine took 1,200 to 1,600 major faults a second. A third of the busy CPU was the kernel's. Staging's reads for changes were the largest use of the workers.
- After a kill of all three nodes, `status` was healthy only after **187 s**. Each rehearsed for the full 60 s. On the slowest, the loop was busy with reads of the disk for 40 s, probably replaying the log
  onto cold rows. Then workers read 45 MB a second for two minutes with a core idle, probably scanning staging to catch the indexes up.

## The stalls

The first of those runs showed them: one node stopped for 2.2 s and was taken for dead, and another for 0.8 s. The collector's pause was 14 ms. The rest was the time **to reach a
safepoint,** which the usual log of pauses does not show. Meanwhile the merging thread took 7,000 major faults a second, one page each.

A finished segment was mapped with `MemorySegment.load()`, "since its pages are in memory now". On a full machine most are not. The kernel reads ahead only the start of such a range,
and the JDK's compiled loop that touches each page rarely looks for a safepoint. So a collection stopped every other thread until thousands of faults had passed.

A small program confirmed it, with 300 MB that were not cached and a collection every 5 ms:

| `load()` of | Worst pause, three runs | Time in all |
|---|---|---|
| The whole file | 5,041; 3,878; 4,040 ms | 4.6 to 5.8 s |
| 256 KB at a time | 25; 28; 58 ms | 2.1 to 3.5 s |

`MappedFiles.mapPages` now takes pieces. The later runs had no safepoint over 200 ms, but they lasted only 11 minutes and may have had no large merge. No test holds this, since it would be a timed one.
The wrong guesses were the collector itself, write-back, huge pages, and discards when files are deleted.

## Do packed postings fit, and does the brief's size hold?

Posting lists are packed now, and a full node gives spare heap back. Whether searches then stay in the page cache takes real small machines again. The brief's size, 50 million items on 24 machines,
is eight such columns, and also shows whether a first load grows with the shards. Both run side by side.

The hosts took 10 to 35% of the CPU in these runs, and at times far more of single machines. Every run that ended passed its checks. The column has three shards and 7.1 million items, and the fleet eight shards.

### A copy that the load leaves behind

The first build was `625fffd4`. The column loaded 7,554 items a second and the fleet 50,000, which is 6.6 times as many. The process held 2.9 GB, and major faults had fallen to between 0 and 1,000 a second.
Yet the column answered **138** of 5,000 searches a second right after the load, and 644 of 3,000 some minutes later. Its query threads were nearly idle, and half of its workers' time went to scanning staging.

Nobody had waited for a slow search copy during the load. Once it was further behind than staging's notices reach, it had to scan, and a scan is slower than the load. At least five of the fleet's and the column's copies were still far behind
when we stopped, some a quarter of an hour after they had fallen back, and one shard had only one copy to serve it. `status` said "Healthy". This probably also caused the 369 above, which we had put down to the page cache and to admission.
The fleet's run with an import of 10 million rows had not ended after eight minutes, and was stopped with no figures.

Bulk rows now wait for a live copy that is over 0.8 s behind, for up to 30 s. In the next load (`b83a4aec`, which also writes a new row once) all copies' files stayed the same size, within merges.
The column loaded 8,935 items a second, and the fleet **63,400**, or 7.1 times as many. A new leader's assembler does not know which copies were in step, and waits for none that is already behind.

### After that

| Where | Build, and when | Searches a second: offered; answered | Search p99 | Freshness p99 |
|---|---|---|---|---|
| The column | `b83a4aec`, the 150 s after the load | 3,000; **494** | 4.9 s | 67 s, since the probes were refused too |
| | `505e8be0`, a minute after a kill of all | 2,000; 1,979 | 299 ms | 560 ms |
| | Next | 24 at a time; **2,485** | 35 ms | 187 ms |
| | Next | 5,000; 2,387 | 632 ms | 1.4 s |
| The fleet | `b83a4aec`, the 180 s after the load | 3,000; 1,853 | 2.1 s | 6.3 s |
| | Next | 3,000; 2,871 | 1.0 s | 715 ms |
| | `505e8be0`, 3 minutes after a kill of all | 3,000; 2,753 | 1.0 s | 1.3 s |

The column also had 800 changes and 2,000 bulk rows a second, and the fleet 20,000 and 11,000. `505e8be0` has the new admission. After its kills, the idle column was healthy in about 30 s, and the fleet in about 50 s.

- **The minutes after a load are still bad.** The compiler took a third of a core on each machine, since searches had not run during the load, and merges and compactions went on. The new admission has not been tried there.
- An overload now keeps 96% of the column's capacity, where it kept a seventh.
- The capacity did not rise, though ranking is cheaper. Of a machine's two cores, query threads had 0.4, the loop 0.27, HTTP 0.22, workers 0.2, the collector 0.13 and the host 0.2. Major faults were back at 1,500 to 3,000 a second.
  Half of the ranking is vectors. A search's own costs, which are its connection, its read of the cut and its calls, now weigh more than its ranking.
- The fleet used only 28 to 33 of its 48 cores, so its tail probably comes from single slow machines.
- The longest pause of the collector on the column was 48 ms.

## Does upkeep work on a full machine?

A second index, a split and the filling of an emptied node have only been run on a large machine, where disk and page cache never run out. This takes two real columns side by side:
one with the default three shards, and one with a single shard, as a fleet's machines have. Their profiles also show what a load and a search cost when pages are scarce.

With `b716ce15`, three shards loaded 9,928 items a second, and one shard 10,049. Each machine wrote 60 MB a second. The searches below ran beside 800 changes and 2,000 bulk rows a second. Every check of the answers passed.

| Build, and when | Offered | Three shards: answered; search p99; freshness p99 | One shard |
|---|---|---|---|
| `b716ce15`, the 150 s after the load | 24 at a time | 1,786; 65 ms; 2.2 s | 1,506; 60 ms; 1.9 s |
| Next | 24 at a time | 2,557; 27 ms; 136 ms | 2,123; 35 ms; 158 ms |
| `2498d6c2`, in the third minute after a kill of all | 5,000 | 1,724; 682 ms; 1.4 s | 2,709; 744 ms; 576 ms |
| Next, for 40 s | 5,000 | 3,768; 4.4 s; 378 ms | 5,012; 344 ms; 362 ms, but only 1,577 bulk rows |

- **"24 at a time" never measured the capacity.** It left a third to a half of the CPU idle here, so the earlier figures of about 2,500 were probably too low as well.
- After the kill, both columns were healthy in 47 s. Two minutes later the compiler still took 11 to 30% of a core.
- Records held 1.7 GB of the page cache, as much as text. Of the page faults, 30% were a vector search reading records for exact distances, and 18% were fetches.

| Upkeep, with `2498d6c2` | Took | Meanwhile |
|---|---|---|
| An emptied node, beside 1,500 searches a second | 250 s, and 315 s until it stayed up | Freshness p99 354 ms, and 318 of 600,000 searches refused. Once it was whole, it [stalled for 44 s](bugs/new-leader-stalls-on-backlog.md) |
| A split of the single shard, beside 1,000 searches and no bulk rows | 400 s | Freshness p99 207 ms, and no search failed. The disks were short around its end, with 3 GB free |
| A second index of three shards, beside the same | 27 minutes | **The scenario failed.** 36% of the searches were refused, and freshness p99 was 4.9 s, or 94 s at worst, since the probes' searches were refused too |

During the second index the process grew to 4.5 GB, and each machine took 3,000 to 7,000 major faults a second. The new index's columns probably took the page cache that ranking needs.

## Does the brief's size hold now?

Loads and searches are cheaper again, and searches are kept compiled during a load. So the brief's size runs once more, with its import and with faults.
Beside it, two columns show whether ranking's pages stay in memory better without the advice of random reads. Only a real machine's page cache can show that.

**It does not hold.** The build was `3e6ff1c9`, and every check of the answers passed. The fleet loaded 73,100 items a second, and the columns 10,297 and 9,489.

| The fleet, with 20,000 changes and 11,200 bulk rows a second | Searches answered, of 3,000 | Search p99; slowest | Freshness p99; worst |
|---|---|---|---|
| 15 minutes, from the seventh after the load. That made 10 million bulk rows | 2,602 | 1.0 s; 3.0 s | 1.8 s; 3.6 s |
| 200 s, with a machine frozen, another killed, and then a zone frozen | 2,442 | 1.4 s; 4.5 s | 3.2 s; **6.6 s** |

- The other searches were refused, though only 32 of 48 cores were busy. A search needs every shard, so one shard whose machines are slow or compacting probably sets the rate. That was not shown.
- The killed node took requests after 39 s, but still ranked nothing after 80 s. So its shard had one search copy when the zone froze. We also attached a profiler to every node just then, which may have added to the 6.6 s.
- Workers took 0.3 of a core on each machine, half of it in the kernel. On a column, most of that was staging's reads of cold rows for changes.

The columns were offered 5,000 searches a second from the end of the load. Each cell has the searches answered, their p99, and the freshness p99. The searches' times include the load's own backlog.

| | Default | `rankingCountsAsUsed`, with the disk reading ahead 64 KB |
|---|---|---|
| The first four minutes | 1,533; 4.1 s; **9.7 s** | 1,908; 8.1 s; **11.2 s** |
| The next four | 4,037; 9.1 s; 434 ms | 4,715; 9.4 s; 535 ms |
| The next four | 4,197; 2.7 s; 1.3 s | 4,693; 2.8 s; 538 ms |
| Two minutes, with 3,500 offered | 3,074; 2.6 s; 571 ms | 3,433; 1.6 s; 570 ms |
| Three more | 4,149; 21 s; 445 ms | 4,779; 6.5 s; 603 ms |

The switch answered 12 to 24% more in each. These were different machines, whose speeds can differ by more, and it needs a setting of the disk. So it stays off.

## Why does the brief's size refuse searches with idle cores?

The simulator does not show it, and one large machine has neither scarce pages nor machines of uneven speed. So the 24 machines are loaded once more, and kept while each step of a search is timed on every node,
and mends are tried on the same machines. Two columns beside them, of three shards and of one, take the trials of starts and of the page cache.

The hosts were crowded. The machines' speeds ran from 1,279 to 4,218, and some lost half of their CPU to the host even when idle. On those, waking a thread took about 0.4 ms.
With `baaff20a` the fleet loaded 43,400 items a second, at the pace of its slowest machine, and the columns 6,960 and 8,642. In the three minutes after their loads the columns answered only 325 and 567 searches a second.

**The guess was right: one shard sets the rate.** Most nodes served a batch in 2 to 8 ms, but a hub waited 130 to 240 ms for the slowest. These causes showed, and every check of the answers passed.

| Cause | How it showed |
|---|---|
| Hedges doubled the load of the one slow shard. Their budget is a tenth of all calls, which is more than all of one shard's | Each hub sent 50 to 106 hedges a second, for about 60 batches |
| A call waited 50 ms for a view that did not come, and such a miss did not count against its node | Over nine in ten of those waits lasted 25 ms or more. On one node, half of all calls waited |
| A filter that was used three times became a bit set, even if each use tested one doc, as beside an id | The sweeps took 7% of a column's CPU, on the thread that opens views |
| All three copies read each cold row from staging, one read at a time | 15 to 24% of the CPU |
| A vector search under a narrow filter took 14 ms, and each probe of the embeddings is one | Most of the vectors' share of the ranking |
| After a restart, each change read its record | 1,100 to 2,000 major faults a second. Freshness p99 was 20 s in the first 150 s, and 1.3 s in the next |
| The load again left a slow copy behind, which then scanned with its core mostly idle | It had not caught up after 20 minutes |

Raising threads' priorities, for 40 s each in one run, gained nothing. With the workers at a niceness of -5, the slowest search of a typical second rose from 0.3 to 1.0 s. With the query threads raised too it was 0.3 s, and with neither again 0.8 s.

## Do those mends make it hold?

Several need data that the new build has loaded, so the fleet and one column are loaded anew.

**My first rule for filters was wrong.** In `d6408356` a filter was kept only once searches had put it to one item in 128. But sorted searches and facets only ask whether their filter is kept, and test no doc if it is not.
So theirs never were, and sorting took a quarter of the ranking. The tests' shards were too small to show it. Since `a45ce55a` uses count again, except beside an id.

The mends were not timed apart. Every check of the answers passed. The fleet had 20,000 changes, 11,200 bulk rows and 3,000 searches a second, and its rows give the worse of the load machines that were read.

| The fleet | Searches answered a second | Search median; p99 | Freshness median; p99 |
|---|---|---|---|
| Before, on other machines, warm | 2,874 | 157 ms; 963 ms | 469 ms; 1.5 s |
| `d6408356`, the 200 s after its load of 66,700 items a second | 2,739 | 97 ms; 1.1 s | 270 ms; 1.2 s |
| `a45ce55a`, the 300 s after a kill of all | 2,895 | 60 ms; 613 ms | 185 ms; 959 ms |
| Then 400 s, with one node killed and another emptied | 2,901 | 68 ms; 879 ms | 205 ms; 873 ms |

In the third row nearly all slow searches fell in the first 35 s, while the compiler took up to half a core. After that a hub waited 26 ms for the slowest shard, hedged 11 calls a second, and refused nothing.

- The killed node had its index open after 27 s, and was ready after 41 s. It then got only 3% of its former calls, since hubs tried a slow node every few seconds, and it stays slow until it is used. Its times now fade 25 times as fast for a minute.
- The emptied node's search copy had caught up after 174 s, and its staging copy stopped growing after 230 s. Meanwhile its two peers could not bear the shard, and about a tenth of the searches were refused.

| A column, offered 5,000 searches a second | Answered | Search median; p99 | Freshness p99 |
|---|---|---|---|
| Three shards, `d6408356`, the 180 s after its load of 10,252 items a second; the next 180 s | 1,066; 3,670 | Seconds | 6.0 s; 603 ms |
| Three shards, `7eb1c2f1`, the same after 11,192 a second | 3,012; 4,177 | Seconds | 6.0 s; 526 ms |
| One shard, `7eb1c2f1`, the same after 12,813 a second | 4,545; 4,999 | 30 ms and 2.0 s; 25 ms and 1.1 s | 1.5 s; 294 ms |
| Three shards, `a45ce55a`, warm, two runs | 4,915; 4,920 | 133 ms and 2.5 s; 156 ms and 1.4 s | 413 ms; 470 ms |

The first three rows had my fault with filters. The single shard's slow seconds came every 30 s, which is when the node asked for a marking cycle to give heap back. It now asks every ten minutes, and keeps more.
Each run also began with a second or two of delay, even on a warm cluster, while the load opened over a thousand connections. It now opens them first.

With `45209770`, which [leaves less debt](load-debt.md), two columns were loaded once more, at 14,486 and 11,718 items a second.

| Offered 5,000 searches a second | Answered | Search median; p99 | Freshness p99 |
|---|---|---|---|
| Three shards, the 180 s after the load; the next 180 s | 4,600; 4,995 | 167 ms and 3.0 s; 39 ms and 608 ms | 2.7 s; 374 ms |
| One shard, the same | 4,556; 4,999 | 20 ms and 911 ms; 13 ms and 1.9 s | 3.2 s; 325 ms |

In the single shard's second run, only 11 seconds had a search over 150 ms, and seven of those were the load's own first ones.

The rest ran on `f09e9966`. The fleet had the brief's load, once with its 50 million items and once with 2 million.

| Fault | 50 million: worst freshness; slowest search | 2 million |
|---|---|---|
| One machine frozen for 10 or 12 s | 1.5 s; 1.6 s. It led its shard | 0.87 s; under 0.4 s, for the worst of three |
| A zone frozen for 20 s | 1.9 s; 1.9 s | 1.0 s; 0.59 s |
| All killed and started: until a change that falls due takes under 5 s; until every search takes under 500 ms | 69 s; 92 s | 41 s; 54 s |

- A killed dense node had a fifth of its former calls after 58 s, and half after 82 s. So the faster fading helps, but the target of 45 s is missed.
- A second index of three shards took about 20 minutes, beside 800 changes and 1,000 searches a second. It refused 0.1% of the searches, where it had refused 36%. **The scenario still failed,** since one probe took 5.03 s. Freshness p99 was 454 ms.

## Do the column and the brief's size hold for 30 minutes?

No run has been that long, so none has met every merge and compaction. This takes the 24 machines, and a column of each layout.

The build was `b050b0a1`, and every check of the answers passed. **The brief's size holds, and the column does not.**

The fleet loaded 75,800 items a second. After a minute of warming up it ran for 15 minutes, which made 10 million bulk rows. It answered all 3,000 searches a second with a p99 of 91 ms, and freshness p99 was 364 ms.
The slowest search took 271 ms, and 27 of 48 cores were busy. Twice in the first two minutes changes took 1.4 to 2.3 s. Acknowledgements were about as slow, so the cause lies in staging. It was not traced.

Then it ran for 14 minutes with faults. That refused 0.8% of the searches. Search p99 was 504 ms, and freshness p99 815 ms.

| Fault | Worst freshness | Slowest search |
|---|---|---|
| One machine frozen for 12 s; another. We did not note whether they led | 388; 342 ms | 308; 350 ms |
| One killed. It served 79 calls a second after 43 s, 170 after 60 s, and 190 to 360 from 66 s on | 646 ms | 378 ms |
| A zone frozen for 20 s | 2.1 s | 2.3 s |
| One emptied. Its search copy had caught up after 181 s, and it voted after 193 s | 1.4 s | 2.0 s |
| Two stopped and started in turn | 1.8 s | 1.7 s |

Two machines probably cannot always bear a shard's load, so that searches wait in line and are then refused.

All six machines of the columns were of an older kind this time, without AVX-512, at speeds of 1,560 to 2,150. A profile showed the same shares as before. Each ran for 30 minutes from the end of its load.
No node was short of room or taken for dead, and over 9 GB of disk were free at the end.

| | First load, items a second | Searches answered; refused, a second | Search p99 | Freshness p99; worst | Bulk rows, of 2,000 |
|---|---|---|---|---|---|
| Three shards | 12,760 | 3,859; 637 | 178 s, since the load fell ever further behind | 767 ms; 6.7 s, in the first two seconds | 2,000 |
| One shard | 11,141 | 4,946; 54 | 689 ms | 672 ms; 3.3 s | 1,481 |

So the fleet loaded 6.8 times as fast as the single shard, but partly on faster machines. A column's machine still spends as much on HTTP, its loop and the tunnel as on ranking.
A fleet's gateways each take few requests, so much of that is the column's own.
