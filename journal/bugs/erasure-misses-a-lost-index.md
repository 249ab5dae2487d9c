# erasure-misses-a-lost-index

Status: fixed
Rank: 2

A node that lost a search replica, and was killed before it had deleted the files, kept them for good. `freshet erase` then confirmed an erasure although the value was still on that disk.

## Who found it, and how it showed

The promise check suspected it by reading, before 0.5.0 was released. Putting the folder back on a stopped node showed it.

## The cause

At its start a node looked for leftovers only among the shards that its map gave it. Erasure looks only at replicas.

## The fix

A node lists all its indexes when it starts, and deletes each one that gets no replica. An index of a shard or a configuration that its map does not know yet waits for a later map.

## The test

`LeftoverIndexTest` finds the erased word without the fix.
