# One budget for what clients make a node hold

## The problem

Five loads, all within the documented limits, killed or stalled nodes of 1 GB: one feed page of 1,000 large
records; 128 clients asking for 24 MB of hits each; 300 clients that never read; 2,000 uploads that never ended; and
eight costly searches whose clients had left. The old budget counted only request bodies, and gave them back before the
reply was rendered. A large page existed five times over: as a message, as rows, twice in a growing array, and in the
socket's buffer.

## Replies

| Option | Why, or why not |
|---|---|
| Reserve the worst case, 32 MiB, for each search | Four searches at a time on a 1 GB heap. Not built |
| Count a reply when it arrives | Too late: 128 messages of 24 MB are on their way by then, on the connection that also carries Raft |
| Have the replica measure the page, then fetch it | Reads every record twice, also for the clients that are then refused. Not built |
| **The replica sends 128 KiB and an estimate of the rest** | Kept. An ordinary page is whole in that first reply, so it pays nothing. For a large one the gateway reserves the estimate, or answers 429, and then fetches 1 MiB at a time |

The whole estimate is reserved at once. Reserving round by round would let 128 clients each hold a part, and none finish.

JSON is rendered 256 KiB at a time, and the next piece only when the socket has taken the last. That also removed the
special case that rendered pages of over 64 hits on another thread.

The feed had the same fault in another place: it bounded notices, and then fetched every noticed row. It now fetches rows first,
eight shards at a time, and moves the cursor only past the notices whose rows it has.

## Stalled clients

A time limit alone does not help: at 60 s, 2,000 stalled uploads hold the part for a minute, and at 2 s an honest client on a
slow line can never send a large batch. So a slow client is harmless until someone else needs its bytes, and only then is it cut
off. "Slow" is a pace, not a silence, or one byte a second would count as life. Credit for past speed is capped at a second, because a
socket's buffer takes megabytes at once whether or not anybody reads.

Reading the code showed two more holes of the same kind. After its memory ran out, a request still made an object for each
line, uncounted; those are now bits. And a line of two bytes counted eight, while its error message took 200.

## Work that outlives its client

Cancelling a call's future now sends a cancellation, which cancels the handler's future on the other node, which ends the
search's deadline. That is in the call layer, so hedges that lost and relayed searches get it too.

Costly searches whose clients *stay* are the other half: eight of them take every query thread for 5 s. Running a waiting search
from inside the costly one's deadline check would need no threads, but nests without bound. Lowering their priority failed twice
before ([stalls](stalls.md)). A search that has run for 50 ms now gives up its turn, and goes on in a second set of turns; if those are all
taken it starts again later, and loses the 50 ms.

## Measured

Three nodes with 1 GB of heap each, on a 32-core machine whose load from other work was 28 to 50, so the times are rough. The
bystander sends a cheap search 20 times a second, and times an edit until a get shows it. One run each.

| Load | Before | After | Bystander's worst search; edit |
|---|---|---|---|
| The feed over 1,000 items of 500 KB | One request killed a node | 113 pages of 4 MB | Not watched |
| 128 clients ask for 24 MB each | Two or three nodes died | 25 pages whole, 359 refused with 429 | 0.9 s; **1.4 s**. At a load of 50, 2.3 s and 2.2 s |
| 300 clients never read 5 MB | HTTP stalled for up to 48 s | A reading client gets that page in 0.1 s | 0.09 s; 0.2 s |
| 2,000 stalled uploads | Another client's 1,000 lines were all throttled | All applied | **1.04 s**; 0.5 s, while they connect to a cold node |
| Eight costly searches, abandoned | Every search failed for 70 s | No error | 0.06 s; 0.2 s |
| Eight costly searches that stay | | They end at their 5 s, and the cores are idle a second later | 0.16 s; 0.26 s |

The first version still let the heap climb to 600 MB under the slow readers, with the budget at 85 MB. The handler that cancels a
search when its client leaves held the search's future, and an idle connection keeps its last handler. So every page that had been
sent in full stayed on the heap. The handler now lets go when the search ends.

Cancelling had a side effect that an existing test caught. Unanswered calls to a frozen node used to pile up, and that count
steered searches away from it. Cancelled, they no longer did. A call that is given up now counts as having taken at least that long.

## Other clients' time

The memory was bounded, but a bystander still waited 1.0 to 1.5 s. Each thread's time on a core and in the run queue, from
`/proc/PID/task/*/schedstat`, showed where.

| Cause | Change | Gain, on four busy cores, one run each |
|---|---|---|
| Of 384 large pages, 360 were ranked and then refused | For a second after a refusal, a search of the same shape must reserve that much first. The number of hits is part of a search's kind | At 1,280 clients the query threads' CPU fell from 5.0 to 1.4 s. None at 128 |
| The nine pages that were let in took every core, and a write crosses a dozen threads | After each piece a reply rests eight times as long as that piece waited for a core. On an idle machine that is nothing. Hits are decoded as they are rendered, off the loop | A write was shown in 0.3 s, against 1.1 s, in the second flood |
| In the first flood no size is known, and 32 cold searches began at once on each gateway | Long pages begin a few at a time | Not separable from the noise |
| 2,000 uploads stood in one line with everything else on the HTTP event loop | Connections are accepted 64 a turn. Large uploads begin three a turn, the newest first, and are not read until then. The search for stalled clients rests after it finds none | Together: 1.1 to 1.4 s became 0.3 to 0.5 s (quiet) |
| At 10,000 connections, stalled clients locked out new ones | The longest unused connection is closed instead | |
| A connector kept every batch that it had ever staged | See below | 55 full collections became none |

What went wrong on the way:
- Accepting 8 connections a turn made a new client wait 3.4 s on a busy machine. Each turn wakes two threads, and I take that for the cause.
- A reply's rests were charged to its client, and two honest readers were cut off as stalled. A reader's clock now runs only while a write is pending.
- Uploads in turns stretch a crowd out in time, so there were always 500 fresh ones with their second of patience, and they held all the memory
  for writes. Among over 256 waiting clients, patience is 0.1 s.
- The turns for long pages first came after the read of the cut, in a line without an end. While a node was frozen, the waiting searches' views
  expired, and the fault tests saw gateways answer nothing for 10 to 22 s. The turn now comes first, nobody waits over 0.6 s, and shapes whose
  pages were small do not wait.

**The connector's leak.** The PostgreSQL load had been judged only by its count of items. With a bystander it showed 989 MB live in a heap of 1 GB, and 800,000
staged changes in a histogram. Each batch's virtual thread held the list of batches before it, and an ended virtual thread keeps its task. So the chain
grew for as long as two batches always overlapped, which is any sustained load.

## All ten loads, at two sizes

Every load ran on real processes, with heaps of 1 GB. *Quiet* is a machine that ran only five such clusters, each on six cores, with
three runs alternated with e48828a. *Busy* is one run on four cores of a machine whose load was 24 to 96. The bystander's worst is in
seconds: a search; a write's answer; a write until a get shows it. Answers over 1 s are bold.

| Load | Size | Result | Search; answer; shown | Where |
|---|---|---|---|---|
| 24 MB pages | 128 clients | 27 whole, the rest 429 | 0.68; 0.46; 0.81 (before: 1.20; 1.21; 1.92) | Quiet |
| | 1,280 clients | About 100 whole, the rest 429, naming the 85 MiB or too many searches | 0.96; 0.94; 1.67 (before: 2.24; 1.95; 3.58) | Quiet |
| Stalled uploads | 2,000 | Another client's 1,000 lines are applied | 0.50; under 0.44; 0.44 (before: 1.36; 1.29; 1.30) | Quiet |
| | 16,000, since the client may open only 20,000 files | The same, in a later busy run. In the quiet runs they were throttled | 0.56; under 0.59; 0.59 (before: 3.41; 4.65; 6.49) | Quiet |
| Readers that never read | 300 | A reading client gets the page in 0.1 s | 0.37; **1.01** once, else 0.41; 1.02 | Quiet |
| | 3,000 | The same | 0.57; 0.86; 0.86 | Quiet |
| Texts of distinct words | 30 of 900 KB a request | Throttled. **One node ran out of heap** in one of three runs | **1.84**; **1.17**; 2.07 | Quiet |
| | 300 a request; 9 MB a text | 413; `invalid`. Both name the limit | 0.31; under 0.34; 0.34 | Busy |
| 256 numbers for a few of a million items | 250 items | Applied, and the live heap does not grow | 0.65; 0.85; 1.16 | Busy |
| | 2,500 items | The same | 0.79; 0.87; 1.61 | Busy |
| 2,000 fields | 300,000 items | They fit in 204 MB | 0.65; 0.47; 1.12 | Busy |
| | 3 million offered | 760,000 in the load's 60 s, in 341 MB | 0.32; 0.25; 1.00 | Busy |
| The feed over items of 500 KB | 1,000 | 114 pages of 4 MB | 0.44; 0.46; 0.61 | Busy |
| | 10,000 | 1,114 pages | **1.07**, in the first second; 0.79; 1.01 | Busy |
| Costly searches, abandoned | 8 | No error, and the cores are idle in 2 s | 0.32; under 0.05; 0.05 | Busy |
| | 80; 80 that stay | The same; each fails at its 5 s | 0.02; 0.96 beside those that stay; shown in 0.64 | Busy |
| Ids created and deleted | 5,000 at a time | 9 million in 330 s, none refused, 263 MB live | 0.84; 0.85; 1.96 | Busy |
| | 50,000 at a time | 4.1 million in 120 s, 264 MB live | 0.25; 0.25; 0.76 | Busy |
| One PostgreSQL transaction | 1 million rows | No item is ever hidden | 0.20; 0.31; 1.03 (before: 4.12; not timed; 11.0) | Busy |
| | 10 million rows | The node lives. The load's waits ended with about 5 million items in, so neither transaction was seen to its end | 0.53; 0.57; 1.04 | Busy |

Worse runs:
- With only 2.5 of its four cores, at a load of 64 to 80, the last build missed: 1.4 to 1.9 s for a search, on large pages and on
  stalled uploads. The turns for long pages were changed after the quiet runs, and have not been timed on a quiet machine since.
- Ids created and deleted in a heap of 256 MB shared their cores with 42 starting nodes. The node lived, and a search took 4.7 s.
- To find the death by distinct words, that load ran 25 more times, five clusters at once on one disk. No node died, and none had a full
  collection. But a write's answer took 3 to 9 s in the first 15, and searches timed out in the last 10. The runs left their data behind, and
  a last round did not start, so I suspect the disk; that was not checked. Heaps of 640 MB and pausing a node did not bring it back either.
  The likely cause was found later, and is below.

## The death by distinct words

A drain's job kept its result, the result kept its order of documents, and the order kept the whole overlay. When both urgent threads
were in long merges, drains queued behind them, and the writer did those drains itself. But each finished job stayed in the
queue, and no budget counted it. The longer the load ran, the longer the merges took, so runs of 60 s seldom died.

The first guess, overlays that views keep alive, was wrong: a node held at most 14 views. A class histogram of each node about every 4 s showed the live heap
following the count of `Rewrite.Written`, at about 11 MB each. The queue now holds only a slot, which is emptied when the job begins.

| Build | Run | Texts applied | Most results held | Peak live heap, of 1 GB |
|---|---|---|---|---|
| Before | 75 s, six cores | 256 | 23 | 465 MB |
| Before | 180 s, four cores | 413 | 46 | 711 MB, and rising |
| After | 120 s, six cores | 462 | 8 | 406 MB |

The death itself was not reproduced, and the dead node's logs were gone, so this is its likely cause and not a proved one.

## Timed again

These are the stated sizes, after that fix, on nodes that had not rehearsed. Each cluster had six cores, which unpinned builds and tests also used; the
machine's load was 8 to 41. Each row is one run unless it says otherwise. Every node lived, and no bystander had an error.

| Load | Result | Search; answer; shown |
|---|---|---|
| 24 MB pages | 27 whole, 357 refused with 429 | 0.81; 0.35; 1.26 |
| Stalled uploads, and readers that never read | 1,000 lines applied; the page in 0.1 s | 0.48; 0.27; 0.66 |
| Distinct words, three runs | About 240 applied, the rest throttled | 0.76, 0.56, **1.38**; 0.64, 0.68, 0.55; at most 2.48 |
| The same, sharing its cores with a second cluster by mistake | 120 applied | **1.67**; 0.93; 5.70 |
| 256 numbers | Applied; 226 MB live | 0.81; 0.46; 0.78 |
| 2,000 fields | 300,000 items in 156 MB | 0.29; 0.27; 0.32 |
| The feed | 113 pages of 4 MB | 0.53; 0.29; 0.44 |
| Eight costly searches, abandoned | No error. The cores were idle after 11 s, just after an import, and within 1 s when 80 were abandoned later | 0.77; at most 0.36; 0.36 |
| Ids created and deleted | Over 9 million, at about 280 MB live | 0.24; 0.37; 0.37 |
| PostgreSQL, 1 million rows | No item hidden | 0.23; 0.28; 0.82 |
| 10 million rows, 1 GB, four cores | The snapshot stops at 3.8 million: "there is no room for new bulk rows", naming the node and its heap | 0.31; 0.30; 0.39 |
| 10 million rows, 4 GB, four cores | Snapshot 128 s, update 189 s, delete and insert 455 s. The count never fell, but it **rose to 11.9 million** through [a fault in splitting](splitting-shards.md#two-splits-in-a-row) | **1.06** once in 895 s; 0.54; 2.44 |

The slow search beside distinct words was one of 498, in the fifth second of a cold cluster. Its cause was not found.
When a split ends, the PostgreSQL connector starts again, and reads a large transaction from its beginning.

**Pacing does not slow a snapshot.** On three idle nodes with six shared cores, a million rows took 29, 26 and 25 s, against 52 and 44 s at e48828a. An import of a million
took 17 s against 29 s. Both builds kept about five cores busy, and the new one used half the processor time. One node alone took 7 s.
