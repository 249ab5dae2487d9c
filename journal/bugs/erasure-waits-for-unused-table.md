# erasure-waits-for-unused-table

Status: fixed
Rank: 2

An erasure never ended on a quiet shard, and said only that a node was writing its store anew.

## Who found it, and how it showed

`ErasureOfEverythingTest` hung on a busy machine. The purge's thread waited for a table to go, which lay beside the one that had replaced it.

## The cause

If a get is the last to use a table that a compaction has replaced, RocksDB deletes the file only with its next flush or compaction. A quiet store has none.

## The fix

The purge has RocksDB look for unused files each time that it checks.

## The test

`PurgeBesideReadsTest`. It cannot force the order inside RocksDB, so it makes it likely, twenty times.

## The cost

None.
