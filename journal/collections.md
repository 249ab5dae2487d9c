# Several collections in one cluster

## The problem

A cluster held one kind of item. A video platform needed an extra table and triggers to search its channels, and staging could not share machines with production.
One configuration, one ring of hashes and one cut were assumed nearly everywhere, and seven other changes were editing the services' insides at the same time.

## The design

Each node runs its services once for each collection, and each set believes that it is alone.

| Part | How it is divided |
|---|---|
| Calls, folders, timers, meters | `runtime.scope.Scope` wraps the node's `Environment`. Ending a scope withdraws its calls at once, and its timers a minute later, so that open work fails and does not hang. |
| The layout | `Layout.of(id)` gives the layout as it would be with that collection alone, and `Layout.addTo` lifts a delta back. `Beats.of` does the same for heartbeats, and `Survey.of` for a recovery. |
| The cluster's id | A collection's map has `CLUSTER-cNUMBER` as its id. Raft groups, slots, consumer groups and backups already carried that id, so they needed no change. |
| Tokens, fences, the feed's cursors | A new collection begins in a random epoch, which restores had already taught every token to carry. A search's cursor gets a prefix at the route. |
| Routes | `CollectionRouter` builds the table of routes once for each collection, so no queue or window is shared. |

`default` has no scope and no part of its own in the layout. With one collection, nothing new is sent or stored.

## Options that were weighed

None of the losers was built.

- **The id.** A random one would have needed a list of dropped ids, so that a returning node knows which files to remove. The version of the layout that made it needs none: an id at or below the layout's version that the layout lacks was dropped. The price is that a collection which only lost nodes knew of counts as dropped after a recovery.
- **Balancing.** Counting all shards alike would let thirty tiny collections push the three large shards onto the same nodes. So each collection spreads its own copies, and older collections only break ties, with a margin of one copy. No collection yields to a later one, so the moves end, and `default` never moves for another.
- **Keys in backups.** Binding a restored key by name could open an unrelated collection of the target. So each collection's backup has the keys that reach it, and a restore adds just the collection that it fills.
- **Dropping with PostgreSQL sources.** Only the collection's own metadata knows its slots. So a drop first removes the sources, and waits for the code that already drops a removed source's slots.

## What was measured

All on a machine whose other cores were overloaded, so only CPU time and counts are given.

| What | Result |
|---|---|
| 32 idle collections of 100 items, on three nodes of `cluster start` | For each: 2.2 to 3.0 MB of heap, and 9 to 14 MB of private memory. A whole node used 68 to 107 ms of CPU a second, against 75 to 85 before, when the compiler was busier. Even the whole of that is 0.33% of a core for each. |
| One collection, one node, the commit before the routing and the one with it, alternately | µs of CPU a change: 11.0, 9.1, 10.6 before, and 8.5, 9.1, 10.6 after. A search: 392, 352, 371 before, and 423, 369, 323 after. No difference shows, but the noise is far above 3%. |
| Heartbeats of a simulated fleet of 96 nodes, idle, the same two commits | 17.2 messages a node and second both times, with 3,471 and 3,453 bytes. |
| A write and a search that waits for it in one collection, beside a flood of live writes, bulk rows or searches in another | Medians of 0.03 to 0.06 s, and 0.33 s at worst. None was refused. The client was too weak to saturate the nodes: only one of the floods was throttled. |
| One plan for 384 nodes | 13 ms with one collection, and 460 ms with 64. |

The last would have delayed every change of keepers, for which searches wait. So on a fleet a plan now covers `default`, those that cannot wait, and about four others in turn (`PlanningTurns`).

## Measured again

The commits before and with the routing (`5d97d078`) ran side by side on a quiet machine, four times, and swapped cores each time. Each was `bench --items 150000 --warm-up 45 --seconds 25`, flat out.

| A second | Before | With the routing | Ratios | Ratio of the means |
|---|---|---|---|---|
| Changes | 123,800; 123,300; 144,000; 129,000 | 122,100; 137,800; 140,100; 139,800 | 0.99; 1.12; 0.97; 1.08 | 1.04 |
| Searches | 7,400; 7,460; 8,170; 7,390 | 7,200; 7,640; 7,830; 8,220 | 0.97; 1.03; 0.96; 1.11 | 1.02 |

No loss shows. But the ratios follow the cores, so only the means count, and those are uncertain by about 3%.

The rest is from one run of three nodes that shared four cores.

| What | Result |
|---|---|
| Each of 32 further idle collections, on a node | 2.0 to 2.6 MB of heap, 9 to 12 MB of private memory, and 0.04 to 0.15% of a core without the compiler |
| A write and a search that waits for it, beside another collection's flood that kept 3.7 to 4.0 cores busy and was throttled | Medians of 71, 65 and 49 ms beside live writes, bulk rows and costly searches, against 20 alone. The worst was 303 ms, and 442 in a second flood of live writes. None failed. |

Three things no longer add up over the collections:

- **Waiting writes** get the same part of the node as the cache of rows, which goes by rows. A part that followed the load would let a flood take room from the others.
- **Idle reads of the control group** skip turns on a fleet (`IdlePolls`), so each value is read about four times a second. By arithmetic, 64 collections on 384 nodes make 450 reads a second, where they made 3,300. One read for all of a node's collections would have needed a new call, and a way through the scopes.
- **A dropped collection's backup** is named by each later run. Pruning it was rejected, since it may be the last copy.

## Wrong guesses

- I expected the simulator's digests to stay the same with one collection. They changed, since timers now start in another order.
- I took recoveries for covered once they went through each collection. The simulator found [a cut that was shut out](bugs/cut-after-recovery-is-shut-out.md) and [a shard without a group](bugs/unborn-shard-blocks-recovery.md).
- A backup's list of collections went by names at first, [which mixed up a dropped one with its successor](bugs/backup-restores-dropped-namesake.md).
- A new shard's leadership moved to its preferred node two seconds after its founding, in the middle of the first write. It now moves before the shard takes any.

## What comes next

- A collection of 2.4 million items on a small heap was split for its size, with the right count afterwards. Its first shard was then [split again by mistake](bugs/split-twice-from-an-old-report.md), which is mended.
- Run many collections on a real fleet. A gateway that is being searched still reads a PostgreSQL collection's folded fields once a second.
- The heap for derivations' inputs is still divided within each collection.
- A shard that has lost its majority blocks `freshet recover` for the whole cluster, even if its collection could be spared.
- A merged list pages by offset only.
- Backups of several collections run one after another.

## Traps

- A new method of `Rpc`, `Disk` or `Loop` needs a line in `runtime.scope`. A default method compiles without one, and then silently misses the node.
- A new field of `Heartbeat` that names shards belongs in `CopyReports`. One that describes the node must be copied in `Beats.of`, or other collections' planners will not see it.
- A new component of `Layout` or `Policy` must be placed in `Layout.of`.
- A new route for the whole cluster must be added to `Request.OF_CLUSTER`, or a client of a collection puts its prefix before it.
- `Context.clusterId` and `ClusterMap.clusterId` name the collection. The connections between nodes go by the plain id.
