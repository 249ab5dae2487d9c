# A reader that rests (not kept)

## The problem

On a real column, HTTP took 18 to 26% of a node's CPU, and a machine switched threads 25,000 times a second. The profile is flat: parsing the search is a fifth of HTTP's share, sending a seventh, and TLS a tenth.
The thread woke for each request, interrupted a ranking, and found its caches cold. The search then [waited for its batch](batches-by-load.md) anyway.

## What was tried

The thread sleeps after a turn that has read a search, so that the next turn reads several. All trials switched this on and off every two or three seconds in one process, on a busy machine.

One node of three, with two cores, TLS and 40,000 items, got 1,700 searches a second. Each row is the mean of six periods, in ms of CPU a second.

| A turn lasts | HTTP | The loop | Query threads | Context switches a second |
|---|---|---|---|---|
| As long as its work | 205 | 127 | 229 | 2,965 |
| 2 ms | 184 | 120 | 217 | 2,309 |
| 4 ms | 178 | 119 | 217 | 2,103 |

Clients that each wait for an answer send nothing during a rest, so cores may idle. A lone node without TLS answered these searches a second, without rests and with them:

| Rule | 12 clients | 24 or 32 | 64 |
|---|---|---|---|
| A quarter of a search's time, if two searches come in it | 3,322; 3,062 | 5,165; 4,629 | 5,578; 5,407 |
| **An eighth, if three come in it** | It cannot rest | 6,919; 7,044 | 8,121; 7,855 |

The second rule (`93642f2f`) has turns of 3 ms at most. Its periods differed by 20%, so its last cell may be noise or a loss of 3%.
At 1,700 searches a second it begins once they take 14 ms, which is when cores are getting short. Other requests on that thread then also wait up to 3 ms each way.

## On real machines

One column of a single shard got 5,000 searches a second. The later build also had [fewer rounds](one-shard-or-three.md) and many other changes, and its nodes had been restarted.

| | Search median; p99 | Freshness p99 of titles | Nodes' cores |
|---|---|---|---|
| `28acea5e`, without rests, 150 s | 11; 47 ms | 129 ms | 3.09 |
| `a5fe54cc`, with them, 45 s | 19; 559 ms | 467 ms | 3.50 |

So the gain did not show where it was meant to. The runs do not tell whether the rests caused the loss. They were taken out in doubt, and need a trial that switches them within one process there.

## Not built

HTTP/2 would let a batch's replies share a packet. By arithmetic that saves 7 to 12% of these machines, since each request still needs its own.
The limits on connections, headers and stalled clients all assume one request at a time, and most clients would switch to it unasked.
