# Searches before upkeep and the compiler

## The problem

On a half-busy node of two cores, one more busy thread made a shard's p99 8 to 22 times as long. The node has such threads of its own: the optimising compiler, RocksDB's compaction, merges and checkpoints.
A niceness of 12 did not help. Linux places a waking thread on the other core as long as one core runs anything at all, so the busy thread keeps a whole core, and all other work queues for the second.

## The trial

One node held 2.4 million items on two cores, with Linux 7.3. It took 800 changes and 1,700 searches a second through HTTP, which is about 1.3 cores. A spinning process in the node's scheduling group stood in for upkeep.
Each row had three turns of 3.5 s, in rotation with the others. The times are the client's.

| Beside the node | Search p99, ms | The stand-in's share of a core | Needs privilege |
|---|---|---|---|
| Nothing | 14; 10; 14 | | |
| At niceness 0 | 54; 29; 22 | 0.9 | |
| At 19 | 20; 16; 16 | 0.8 | To raise it again |
| In the idle class | 14; 23; 13 | 0.6 | To raise it again |
| At 0, asleep for an instant every 0.3 ms | 25; 14; 14 | 0.6 | No |
| At 0, and slices of 0.3 ms for the loop, HTTP and queries | 47; 44; 42 | 0.9 | No |
| At 10, with those slices | 37; 24; 13 | 0.8 | No |
| At 0, with those slices, the loop at -10, HTTP and queries at -5 | 23; 22; 16 | 0.85 | Yes |

At 850 searches a second the node fitted into one core, and no row had more than about twice the quiet p99. A stand-in that called `sched_yield` every 0.2 ms still kept its whole core.

## What was built

- **The compiler and compaction** are in the idle class while a quarter of a core is idle or theirs. Otherwise they have 0 and 12, as before. `SearchesFirst` decides four times a second, at about 1% of a core.
- **Query threads** have -5, unless the cores are full and searches take over a fifth of them.
- **Merges, drains and checkpoints** sleep for an instant every 0.4 ms while an index is being searched. That needs no privilege, and ends as soon as somebody waits for the job.
- **Without privilege** no step can be taken back. The compiler goes to 8 after its first 15 s of CPU, and compaction stays at 12.

## Wrong guesses, and options that were dropped

- I expected short slices (`sched_setattr`), which need no privilege, to be the answer. They gained nothing: the wait comes from where a thread is placed, and not from when it may preempt.
- At first query threads kept -5 until they took 60% of the cores. A cold node under its full traffic then gave the compiler 5 s in 30, and the index's writer fell 7 s behind, so it stayed slow.
- At first the compiler gave way again after one period with its share, since what it took looked like room. On three saturated machines it then got 0.3 of a core for over three minutes. Now the tries grow as rare as one in 4 s.
- Java's threads are never put into the idle class. Each pause of the collector waits for them, and beside another program's busy thread that could take a second.
- Without privilege the compiler could be put at 19, which the table favours. But a node that then fills its cores with new code, as in a load, would never get that code compiled.

## Not shown

The table is of a stand-in. By its rows, a node without privilege has up to about twice a quiet node's p99 beside its compiler or compaction, which is just at the target. That was not timed with the real threads, nor on real machines.
On 75 machines that were 43% busy, query threads waited 8.7 cores for the 11.3 that they ran, while the compiler took only 1.1. So most of that wait is for each other and for the loop, and this change cannot remove it.
