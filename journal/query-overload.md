# An overload of searches that fed itself

## The problem

In the first minute after a load, a healthy cluster of 36 machines reached a freshness of 14.8 s and failed 38% of its
queries. Forty seconds later it was well. The suspects were cold code, merges left from the load, the page cache and
hedging.

It came back at once on 12 machines with 6.25 million items: at 300 queries a second, two thirds failed for 30 s. A
restart did the same with no load before it, so upkeep was not needed. On three machines at 100 a second it passed in
2 s. That was the clue: there a node has every shard, and ranks and fetches in one call.

## What was wrong

Cold code started it. Three things then made a queue feed itself.

| Found by | Fault | Now |
|---|---|---|
| Reading the code, after the three machines | A replica drops a view 400 ms after the cut has left it. A search that ranked for longer could not fetch its hits, and started over until its deadline. **No slow search could finish** while writes went on, unless one node held every shard. | It leases its views (`c27201b`). |
| Reasoning | Calls ran in turn, so past capacity every search waited its full 5 s on some node. | Overloaded nodes go by a lot that the gateway drew, so all put off the same searches. |
| A profile on 96 machines | A cached filter served only the two newest views. A search that had waited swept whole columns: 40% of query CPU. | A few older answers are kept (`76169b0`). |

Freshness is timed by searches, so it failed with them. Acknowledgements mostly stayed under a second.

## Leases

Keeping every view for the 5 s of a timeout needs no message, but holds some 200 views a shard at all times. Fetching
with the ranking reads ten records on every node. Both cost each quick search something, so neither was built. A search
that is still ranking after 200 ms asks a replica of each shard to keep the view. Under overload that doubled the calls,
so for 2 s after a slow search the lease rides on the search call itself.

## Whom to put off

Newest first is the usual cure for a queue past its deadline. With 32 nodes that each drop a different tenth, it leaves
3% of searches whole. A lot is the same on every node. The first threshold, 300 ms, was too eager: 384 clients that each
waited for their answer would all have been served in turn, and 2% starved instead. It is now 1 s.

Hedges were spent on the wrong calls. A vector search is several times slower than a node's usual call, so the costliest
searches were the ones run twice. A call is now hedged only if it lags its siblings.

## The rehearsal

A large node gets its query code compiled by running made-up searches, built from its own records. It took three tries.

1. It counted any search. A run against the still empty cluster used up the count, and nothing was rehearsed.
2. It searched the whole cluster, paced by the fan-out. On 96 machines a node had sent 82 searches when viewers came.
   Most also filtered on a rare keyword, which left nothing to rank.
3. It searches only the node's own shards, without a pause, and prefers keywords that records share.

## A cure that made it worse

Past capacity, searches delayed acknowledgements by 2.7 s and starved the compiler. So a node with over 32 calls open ran its
searches on low-priority threads (`8816ea2`). I pushed that untried. Those threads then shared the leftovers with the load's
merges: on 96 machines they got 8 s of CPU in 25 s, and on a saturated single core none, so the count never fell. It is taken
back (`0428ec4`).

## The result: not cured

The first 30 s after a load, at 300 queries a second and 520,000 items a machine. One run each.

| Build | Machines | Failed queries | Worst freshness |
|---|---|---|---|
| 0.1.0, two runs | 12 | About two thirds | 29 and 38 s |
| Leases and lots (`c27201b`) | 12 | 33% | 7.8 s |
| With older filter answers, and the second rehearsal (`cc61e29`) | 12, 24, 48 | 5%, 5%, none | 10.5, 5.2, 0.8 s |
| The third rehearsal, and the low priority (`8816ea2`) | 96 | 44% | 12.4 s |
| The third rehearsal, with searches at the usual priority (`639ec47`) | 12, 24, 48 | 22%, 38%, 7% | 12.4, 7.7, 2.3 s |

The overload now ends by itself, and slow searches finish. But the first half minute still breaks the promised 5 s, and the last
build is worse than `cc61e29`. The rehearsal was the first suspect, wrongly as it seems (below); the machines and other commits differed too.

Profiles of the last run show what is left. On the overloaded nodes, the compiler took 0.3 of a core, although most rehearsals on
the 24 machines had ended. The load's merges took up to 0.5, although most run at a low priority. A third to two fifths of the searches' own time went into their filters' bit sets.
The 96 machines loaded a quarter slower with the rehearsal's third form.

## With and without the rehearsal

Three nodes of two cores, 1.3 million items, and 300 queries a second from the moment that the load ended. Both sides ran
on each of four machines, two in each order, at `91f3164`.

| | With | Without |
|---|---|---|
| Worst freshness, s | 2.2, 0.9, 1.5, 1.6 | 20, 9.7, 12.6, 11.1 |
| Queries failed, of 12,000 | None | 2,897; 892; 1,337; 1,330 |
| First load, items a second | 7,950; 13,200; 10,600; 11,400 | 8,970; 14,300; 12,400; 13,200 |

It costs an eighth of the first load's speed, and stays. Why 12 and 24 machines still overload is not known. There a search
ranks on several nodes and fetches apart, which a rehearsal on a node's own shards does not run; and 300 a second is all that
those machines can serve when warm.

To try next: rehearsing that path too, carrying a filter's bits through a merge, and building them off the query threads.
