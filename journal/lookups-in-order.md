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
