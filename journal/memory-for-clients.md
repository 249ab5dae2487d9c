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

RESULTS
