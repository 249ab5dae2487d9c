# Lookups under hot items and bulk jobs

## The problem

Each of the benchmark's scenarios staged one failure, and passed. Testers combined them: a hot item behind a slow lookup was never found, hot items took the primary's budget, and a bulk job's announcements came back as live work.

## The rule

Work that a bulk change causes stays bulk, and live work goes first. An id takes one turn at a time. A hot item's announcement waits for its value before it is acknowledged. The fence is unchanged.

## Hot items

An acknowledged announcement makes its group pending, so the only way to serve a hot item is to acknowledge later. These ways were weighed, and only the last was built.

| Way | Verdict |
|---|---|
| Every announcement waits 2 s | A sender with one request in flight would slow to the lookup's pace for all items, and each takedown would wait for a failing service |
| Wait only while a lookup for the item is under way | With several gateways, each sees too few of the item's announcements |
| Wait if this node staged one without its value lately, or holds two at once | Chosen. An item is pending once for each gateway at most |

A gateway that resolves no shard has no part of the primary's budget, so it sends a hot item's question to the shard's resolver. A reply serves only the announcements that came before it was asked for,
and passes the fence of each. An earlier reply of the primary could be of an earlier life.

Waiting in vain must not repeat: behind a replica that is 30 s late and no primary, every request would take 2 s. So an item waits only if its last value came in time, and after any item's failure only if that value has just come.
Commit fb59cd9d judged each item alone, and kept it hot for a minute. A failing service then held an ordered sender up once for every such item.
Its debts then go in the line of the hot items, too. As first tries they would fill the budget, and no wait would ever succeed again.

A derived group whose input changes faster than its service answers is still pending meanwhile. That follows from the promise that no value is served beside newer inputs, and `serve_stale` opts out of it.

## Bulk work

A mark in the cell would have carried "announced in bulk" through splits, but it changes every rule that builds a cell. No rule reads the lists of debts, so a split moves that part of them instead, which needs no new level.
For the same reason a live write that changes nothing can make a bulk debt live. A restore is a bulk job, so the lookups that it leaves were bulk already.

Hot items and stuck debts never run out, and strict priority would never end a job. Bulk work therefore gets one of their requests in 16.

## All three at once

`bench --scenario all-at-once --cores 0 --items 10000 --rate 500 --queries 10 --seconds 45 --rehearsal 0`. Three nodes and the load shared three cores of a busy machine, and used nearly all of them.
The last two rows each have two phases. They add `--rate 100 --probes 2`, which was chosen after the failures above them.

| Nodes | `--scale` | Slowest change | Searches that found the least found hot item | Result |
|---|---|---|---|---|
| Fixed, with a draft in which the job ended before the split | 1 | 2.8 s | 100% | Passed |
| Fixed, while a build and tests used the same cores | 0.5 | 6.4 s | 100% | Failed |
| Fixed | 0.5 | 1.6 s | 98.9% | Failed |
| Fixed, at a load average of 130 | 0.5 | 79 s | 99.4% | Failed |
| Fixed, with 12% of the cores' time stolen | 1 | 39 s, and 5.03 s among the scenario's own | 99.7% | Failed |
| Release 0.5.0 | 0.25 | 41 s and 21 s | 0.3% and 1.2% | Failed |
| Fixed | 0.25 | Under 5 s, and 1.3 s | 99.1% and 99.5% | Passed |

An item is pending once when it turns hot, which can cost a short run its 99%. In the one run that logged its misses, only the first search missed.
In the two very late runs the ordinary traffic fell behind. A lack of CPU is the likely cause, but that is not proved, and the full size has yet to be run on cores of its own.

## At full size

`bench --scenario all-at-once` then ran three times with its defaults, which are 500,000 items and three nodes, on eight cores that nothing else used.

| Run | Slowest change | Searches that found the least found hot item | Result |
|---|---|---|---|
| 1 | Not kept | Not kept | Passed |
| 2 | 1.24 s | 99.5% | Passed |
| 3 | 1.23 s | 99.5% | No verdict: a limit of 200 s on the command ended it during its last comparison |
