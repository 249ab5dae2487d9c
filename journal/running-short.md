# Running short of heap or disk

## The problem

Every queue and cache had a bound, but the index did not: it takes heap and disk for each item. A cluster that
outgrew its nodes would lose all replicas of a shard at about the same time, since they hold the same items, and with them
the queries and the takedowns. Growth has to stop while there is still room for those.

## Who decides

| Way | Verdict |
|---|---|
| The gateway refuses | It does not know whether an item is new, and connectors pass it by |
| A flag in the log entry, which each replica applies | Exact, but a replica of 0.1.0 would ignore it and diverge during an upgrade |
| The leader takes the growing changes out of a batch before it is proposed | Kept. The log is as before, and a cluster with room pays one look at an empty map for each batch |

A short node tells the staging nodes of its shards directly, each second, and they forget it after five. That needs no control group and
no state to clean up, and a node that dies stops counting by itself.

There are two levels because a connector cannot skip a refused item, so every takedown behind it in the log waits too. Imports stop first, and leave
a tenth of the heap to live writes. Disks are judged more leniently than heaps. One machine whose disk something else has filled was a fault that
the cluster rode out, and it would have been a step back to let it stop new items everywhere.

## Measuring the heap

The heap's use after a young collection includes the old generation's garbage, which G1 lets grow on purpose. So the measure is the
old generation's lowest point over a whole marking cycle.

One node with a heap of 256 MiB was sent new items until it refused them for 12 seconds on end:

| | Items |
|---|---|
| Bulk rows refused for good, at 75% | 780,000 |
| Live items refused for good, at 85% | 1,125,000 |

It then applied an update, a delete and a takedown in 20 ms, and answered a search in 0.1 s. It had made two full collections, and it restarted on that folder.

We expected one clean stop. Instead the reading fell back each time the load paused, because unmerged text and other work under way count as live too, and
the node logged some 30 changes of level in three minutes. That would also have kept resetting the alert. A level now falls only by a margin. After the restart the reading was 48%:
much of what stops growth is caches, which cannot be told to shrink. That errs on the safe side.

The opposite danger is to stop a healthy node. One with a heap of 819 MiB took 750,000 of the benchmark's items, which is what the sizing guide allows,
and then 6,000 changes a second beside a bulk load. The reading stayed between 64% and 72% in samples 8 s apart, and passed 75% twice, for 1 and 3 seconds.

## A gateway that starts

A related fault was being there without being able to help. A restarted node reads the cluster's map from its disk, so it looked joined at once, and held requests while it
connected and found the leaders. Three nodes on a busy machine were restarted in turn under load, each probed from the moment that its port opened:

| | Slowest answer of each restarted node |
|---|---|
| 0.1.0 | 3.7 s, 4.5 s and 5.0 s, all with status 200 |
| With `WarmUp` | 0.43 s, 0.28 s and 0.37 s; 503 until it was ready |

The machine was less busy in the second run, so the figures show the kind of change rather than its size. The gate opens by itself after 15 s, because a node that
restarts while one shard is down must still serve the others.
