# Quick starts

## The problem

A killed node with 7.1 million items was ready after 36 s, and needed over a minute to answer its share of searches within 150 ms. The targets are 10 s to answer, and 25 s for its share.
Opening the index took 17 to 21 s. The node then lacked its filters for ten seconds, and the optimising compiler needed 46 s of CPU.

## Opening an index

The plan was a new format in which columns, tables and filters open as they lie. It was not built. The profile showed that the time went into calls for single items, in code that was not compiled yet, and the same files can be read in bulk.
So there is no new file for erasure, backups or copies to know of, and release 0.6.0 still opens the folder.

The figures are the opening thread's milliseconds with 2.4 million items, from single profiles on a crowded machine. Those after the change had the ahead-of-time cache, and the earlier ones did not.

| Step | Before | After | What changed |
|---|---|---|---|
| Saved pages | 740 | 350 | A page is decoded on the heap and moved with one copy. Its outliers get their room at once |
| Changed cells | 1,820 | 430 | Pages grow fourfold while cells are set again. A large index saves more pages for each changed cell, so a start reads about 32 MB of cells at most. The first alone was not timed. The second alone left 1,870 just after a load |
| Docs of segments | 730 | 170 to 250 | Passes read a page of a column at a time |
| The table of ids | 370 | 240 to 430 | The same. It has since been built a part at a time, which was not timed |
| Filters and vector sections | Seconds, after ready | 370 | See below |

**Filters.** A checkpoint ends with the list of filters that were kept, in under a kilobyte, and their docs are found anew. Saved bits would cost up to 35 MB a checkpoint, and a fault in them would be a wrong answer.
`PassedTests` reads each column in order, and a doc then costs one random read for 32 filters. The first searches after a load get the same single step, at most four times in a row (`FilterMisses`). That gain was not timed.

**The checkpoint after a load.** An index that would have to save all its pages waited for an eighth of its items to change, or for five minutes. A node that was killed soon after a load therefore lacked 470,000 items, needed 35 to 70 s to catch up, and a restart of all three refused 20% of the searches.
It now saves 30 s after its last checkpoint once new items have stopped coming. My first rule for "still loading" compared with the last checkpoint, and so never ended.

## The ahead-of-time cache

[It did not pay before](cold-start.md), because the incubating vector module switches off the linking of classes. The module is gone. In a load of 500,000 items, dot products took 1.2 and 1.3 s of CPU without it, and 1.4 and 1.6 s with it, since its code is slow until it is compiled. An earlier trial found a vector search 7% dearer.

`freshet train` records one of four nodes as it restarts, rehearses and takes the benchmark's traffic. The cache has no machine code, so it suits any processor. A flipped byte and a heap of 40 GB each made the JVM leave it out, and the node ran.
A node cannot make its own cache, since JDK 25 writes a recording only as the process exits.

## The rehearsal stays

One node with 2.4 million items took 850 searches and 800 changes a second from the moment that it was ready. The rows with several figures were alternated.

| | Ready, s | Every second's p99 is under 150 ms from, s | Failed searches |
|---|---|---|---|
| Before, without its rehearsal | 12 | 36 | Thousands |
| Bulk opening, saved filters and the cache, with no rehearsal | 5.7 | 19 | None, but waits of 3 s |
| The same, rehearsing from the start until 14 s | 14.3 | 15 | None. The index took 7.9 s to open, against 4.3 |
| Before, as shipped | 36; 36; 36 | 36; 39; 37 | None |
| **Now: 9 s of rehearsal once the index is open** | 16.9; 16.4; 17.4 | 18; 16.4; 18 | None |
| The same without the privilege to raise priorities | 17.6 | 19 | None |

So the cache alone does not make a node fit for its share. A warming node now answers 100 requests a second once its indexes are open, and a load balancer sends the rest when it is ready.
In a cluster of four shards or more, the throwaway cluster has four nodes and one search copy, so that hubs are rehearsed too. What that gains on a fleet was not measured.

On 75 real machines, before that change, 30% of the searches were refused in the first 20 s after a load, and 18% after a restart of all. The logs showed that every role had rehearsed beside the load, but for only 20 s, and copies that came from a peer had never been searched.
So a fleet now rehearses for up to two minutes beside a load, and for 25 s when all its nodes start together, and a node begins to practise within a second of its copy's opening. None of the three has been timed.
That practice makes at most 16 searches a second, since more would count as real traffic and end it. It should be told apart from real traffic, and then be faster.

## Full nodes

`bin/time-starts` ran three nodes of two cores on a quiet machine of 32, with 7.1 million items, 2,500 searches, 800 changes and 2,000 bulk rows a second. The page cache was never short. The build was `52bfff5f`, and each row is one run.

| | Answers; ready; whole, s | Search p99 over the run | Failed searches |
|---|---|---|---|
| A killed node | 10.3; 19.6; 20.6 | 27 ms | None |
| A killed node that lacked the end of its load, which is mended since | 10.6; 50; 56 | 25 ms | None |
| All killed in that state | Ready at 50 | 1.1 s | 11,778 of 59,000 |
| A rolling restart | Ready at 19, 19 and 18 | 84 ms | None |
| An emptied node | 1.9; 42; 136 | 57 ms | None |

The client repeated 8 to 29 searches in each run without failures. The emptied node took staging's store from one peer, and 8.4 GB of index from the other in 79 s. That copy now goes at 144 MiB a second while its sender has time, where it went at 64.
Two peers' indexes differ in their files, so one index cannot be taken from both.

On three slow real machines, with a folder that an older build had written, the index was open at 14.5 s and the node was ready at 24 to 28 s. All three were then saturated by 2,500 searches a second for minutes, partly because [the compiler gave way too readily](searches-before-upkeep.md).

## What comes next, and the traps

- Run `bin/time-starts BUILD DIR load all kill` again at full size. The restart of all was not repeated after its fix.
- Answering within 10 s is just missed. The profile is flat now: refilling the vectors' log takes up to 0.9 s, the checksums of 3 GB take the other core, and the compilers want both. A cold disk adds the time to read those 3 GB.
- After a load, a single node still had waits of 0.6 s for 12 s at 850 searches a second, with none refused. The compiler is the suspect. Only a JDK whose cache holds compiled code will end that.
- [A later entry](first-seconds.md) mends the readiness of a node that is behind, and replaces a fleet's rehearsal of 25 s.
- A checkout has no cache until `freshet train` has run. The cache needs the jars' times of modification, so look for the log's line about it before you trust a figure.
