# Backup

## Files or changes

A copy of each shard's RocksDB files would be fast and exact, writer windows included. But it ties a restore to the same
shards and format, and has to get past the check that refuses old disks. Change lines need none of that: versioned writes
commute, so parts from several runs load in any order, twice, and into any number of shards, through the path that every
import tests. That also gives a way to change the number of shards. Only this way was built, so there are no figures to
compare.

One kind of write was missing. A group numbered by staging has no put at a version, and loading it as an as-of row would
restart it at 1, so that an old `expect` could match by accident. `Change.Restore` keeps the version.

The scan is not one snapshot, so no set of applied (writer, seq) pairs matches it: pairs read before it would let some adds
count twice, and pairs read after it would drop some. They are left out, and the manual says what follows.

## Checkpoints

The plan was to save connectors' checkpoints with the rows. A PostgreSQL slot cannot be wound back to one, and both kinds of
connector are already safe to start from nothing, so a restore starts them from nothing, after the rows are in.

We believed that this needed no state at all. A test that deleted a row between backup and restore showed otherwise: the item
stayed for good. A sweep removes only values of earlier epochs, and the new cluster's first epoch was 1, like the old one's. So
a backup carries the last epoch, read after the rows, and a restore sets it before any connector starts.

## Under load

One run by hand, on a busy machine: three nodes held 600,000 items, and an import was raising all of them to version 2. A full
backup ran beside it, and one node was killed while it wrote. An incremental backup afterwards held 463,767 changes. Restoring both
into one node took 9.5 s, and gave exactly 600,000 items, all at version 2.
