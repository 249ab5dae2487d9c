# Why a node that searches flat out leaves cores idle

## The problem

One node of two cores answered 2.15 times as many searches of real text as Solr, where 3 are asked. It kept only 1.6 to 1.7 of its cores busy.

## The method

The node held the 500,000 items of `bench compare --peer solr`, and that contest's 32 clients ran on two other cores. Settings were switched inside one warm node, in turns of one or two seconds.
The machine was busy, and one setting's turns ranged from 9,000 to 13,000 searches a second. So the cores that were busy say more than the rates do.

## Where a search's 135 µs go

| | Share | Largest parts |
|---|---|---|
| Query threads | 44% | Walking postings 14, exact scores 12, the pool's sleeping and waking 3 |
| HTTP | 32% | The socket's write 7, checking the request 6, the reply's JSON 4 |
| The loop | 20% | No method has 1% by itself, and much is the first read of what another core wrote |

A search reads about 1,800 postings and scores 30 docs. About a tenth of all the time goes to waking threads and switching between them.

## The options

| Option | Searches a second | Cores busy | |
|---|---|---|---|
| As it was, in 12 turns | 11,830 | 1.67 | |
| **A cached pool of query threads, in place of the fork-join pool** | 12,520 | 1.79 | Chosen |
| That, with two queries for each core | 12,690 | 1.76 | No further gain |
| That, with batches of at most six | 12,450 | 1.79 | No further gain |

The fork-join pool had been chosen to wake the thread that worked last. But a worker that finds a task wakes another, so ten threads still took turns, each with cold arrays. Now three do.
The pool has no limit of its own, since `CallQueue` already limits the turns.

Nine streams that each search built were also replaced by loops, or are skipped. They were 1.4% of the profile, which is too little to time.

Whole builds from before and after both changes then took 20 turns of 2 s each, on cores that other work also used. They answered a mean of 7,530 and 8,290 searches a second, at 181 and 173 µs.
The new one was ahead in 16 of the pairs, whose ratios ranged from 0.82 to 1.38. Other work landed between those builds too. Neither was run against Solr here, nor on a fleet.

## Wrong guesses

- **That batches left the cores idle.** With the old pool, waiting for 1, 2 or 4 searches all kept 1.6 cores busy, and waiting for 16 kept 1.5.
- That the new pool would gain from batches of at least six. They took 166 µs against 173, but the rate hardly moved: 8,380 against 8,290.
- That the JDK's usual inlining would pay on a warm node. It took 123 to 149 µs against 120 to 162, in seven alternated turns, and it warmed up more slowly.

## What is left

Threads wait for a core while the other one idles. With either pool, about a sixth of the samples had several ready on one core and none on the other.
That may be a trait of two cores that are picked from a machine of 32, since Linux then balances among all of them. Solr's 32 threads hide it. Pinning a query thread to each core was not tried, since no fleet could have tested it any more.

**Full cores would give about 2.5 times Solr, so 3 needs a sixth less CPU as well.** No local change that was found gives over 1%. The likely way is to answer a lone node's search on the thread that read it, which would be a second path beside the cluster's.
