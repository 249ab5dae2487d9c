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
