# A second index under one cut

## The problem

A change of type, hide rule or index option alters every record. The cluster must make it while
serving: no failed query, no version going back, no acknowledged write that one of the two
configurations cannot index, and the same result if a node dies half way.

## Options (weighed; only the last was built)

| Option | Cost |
|---|---|
| Reindex each item in place, as bulk writes | For a while a field has two types in one index, so a filter or a sort is wrong on part of it. No cancel. |
| Rebuild one copy at a time from its own records | No load on staging, but the copies are reduced meanwhile, and a record lacks what the old rules withheld. |
| A second index with its own assembler and cut | Simple to build, hard to switch: the new cut must be past the old one in every shard at the moment that each gateway changes over, and gateways hear at different times. |
| **A second replica of each shard, fed by the same assembler, under the same cut** | Chosen. |

With one cut, safety needed no new argument: a query still asks for exactly the cut's view, and only
names an index as well. A gateway with an old map and one with a new map see the same sequence. That a
release waits for views in both indexes matters only for latency. Nothing about a build is stored but
the configuration, which names the second index, and the replicas' own progress. So a crash needs no
recovery code, and whoever leads the control group just polls the assemblers.

## Values that do not fit

Staging keeps values as written, and the assembler converts them. Rewriting them would have needed new
versions that no source gave, and would make a rollback lossy (`"007"` to 7 to `"7"`).

The first idea was a checking scan before the build. It is not needed. From the log entry that names
the second index, a shard refuses writes that either index cannot take. The build uses only rows
fetched after that entry, and never passes a page that holds a misfit. So a whole index proves that
every value fits, and an assembler that dies forgets nothing that matters. The price is that a doomed
build refuses some writes until it finds its misfit; a sample of 2,000 rows from up to four shards
stops the plain cases beforehand.

The old index could have been kept for an instant rollback. But while it lives, writes must fit the old
type too, and the reason to change a type is to write what the old one refused. So it goes after a
second, and a rollback is another build.

Two traps were found by reading:

- Records leave out a large value that did not change. A 41-byte keyword that converts to a long is
  large to staging and small to the index, which keeps small values only in the latest record. Retyped
  groups therefore always travel whole.
- A new hide rule needs values that the old configuration's fetch leaves out.

With each fix taken out on purpose, the simulator caught the second in 10 of 10 seeds and the first in
none, because its index keeps every value. So the first has a test on a real node.

A rollback gives a removed field its old id, and so its values. It must not do that for a group: the
group's writes were refused meanwhile, and its old values would be served as current.

## Pacing

The first version (76a6b37) reused the catch-up of a new replica, and only held a scan back while the
cut was late. I expected the scan to be the cost. A profile showed that no scan ran at all: staging's
log of changes reached back to 0, so the items came by notices, 16 MB at a time, read and built on the
loop, and the hold never applied. The simulator could not show this, since work takes no time there.

Now a build always scans, 512 rows a page, and each replica rests between pages. Its share of the time
falls by a quarter at each tick on which the cut has stood still for 120 ms, and otherwise creeps back.

Each row is one run of `bench --items 200000 --rate 4444 --queries 50 --scenario NAME`, on three nodes
of two cores (four for `drain`), on a machine whose other cores were overloaded. Rows marked * had
`--warm-up 35`.

| Scenario | Pacing | Result | Freshness p99 |
|---|---|---|---|
| `reindex` | first version | 9,100 items/s; the first load made 6,700 | 5,493 ms, failed |
| `reindex`, same seed | pages and rests | 11,400 items/s against 6,900 | 653 ms |
| `reindex` * | pages and rests | 13,400 items/s against 7,100 | 644 ms |
| `reindex-with-crash` * | pages and rests | 4,700 items/s; every answer right | 2,447 ms |
| `drain` * | none | drained in 9.3 s | 2,435 ms, failed |
| `drain` *, same seed and two more | new replicas paced too | 7.1 to 8.7 s | 410, 344, 293 ms |

Other speed work landed between these runs, so the gain is not the pacing's alone. In the failed drain
the worst wait was for acknowledgements, 2.2 s, and I did not prove that the catch-up caused it.

A crash makes a build much slower: the shards that change leader are scanned again from their start, and
the switch waits for the returned node, which must first catch up on the index that serves.

## Not built

- A change of `versions`, `link` or `owner`, and a type change in a linked group, whose parents no scan visits.
- A scan's place is in the assembler's memory. After an election that shard's scan starts again, though
  the replica skips the records that it holds.
