# Restores, rollbacks and imports that lose nothing

Scripts against 0.2.0 showed each fault below with default settings. Nothing here is a matter of speed, so there are no timings.

## An epoch for fences

A restored cluster counts its sequences from 0. It took the old cluster's fence `0.43` once its own head had passed 43, so an
import overwrote a counter of 1,001 with 1, and the feed skipped an item.

| Option | Why not, or why |
|---|---|
| Start the sequences above the old cluster's | The old cluster's head is not known: it went on after the backup. A huge offset would lengthen every row's varints. |
| Put the cluster's id in every fence | It catches more, but every token and cursor that users hold would be refused after the upgrade. |
| **A random epoch, set only by a restore, as a prefix of each pair** | Chosen. Clusters that were never restored keep their text. Clients merge tokens by what stands before the dot, so they work unchanged. |

It is random, not the backup's plus one, since one backup may be restored twice. It lives in the configuration, which every
gateway has without a read. A configuration with epoch 0 keeps its old bytes. A cluster that 0.2.0 restored has epoch 0.

## A backup's line is a cell

Lines used to be puts, announcements and deletes, which commute. They cannot say "withdrawn", a tombstone's floors, or a takedown
that outlives its item, and a bulk row may not create, so an id used again would have come back deleted.

A line for each whole row was the first plan. It can pass the 4 MiB limit of a line, and an incremental run would copy an
embedding for each change of a counter. One line for each cell has neither fault. Runs load newest first and the first copy stays.
That is enough, because a delete and a creation touch every cell. "First copy stays" alone would let a writer that came before
the restore keep a deleted item alive, so a strictly higher version still wins. `RestoresTest` checks random histories.

## Restore points

Each run keeps its manifest, and parts are shared. Keeping the last N points fails when backups run often, and dropping all that are
older than N days fails after a pause: the one good point goes with the next run. So a point goes only when its *successor* is
older than the period. Points are not thinned, and each manifest lists its whole chain, so very frequent backups want a short period.

## A rollback gives a group its old id

It used to get a new id on purpose, since it had missed writes. But an empty hiding group is the worst stale value of all: every takedown is
lifted. The old values are a lower bound, and connectors read again. Derived groups stay new, because their inputs moved on with
nothing owed. A linked group keeps its parents. Its link index was not kept meanwhile, so the backfill links again every item whose link group
changed later, and a fan-out checks each item's parent. Without that check it would write to a tombstone.

Revealed items are counted by building each staged row's record under both configurations. Counting in the build would be exact and
have no time limit, but the answer would come minutes after the command. The scan stops at ten seconds and then asks anyway.

## Imports into a connector's group

`--version 20260301` beat PostgreSQL's `[1, position, n]` for good. Storing such rows below every epoch was considered: they would never
beat the stream, but would bring back rows deleted before the first snapshot, which have no tombstone. So they are refused. Kafka and lookups carry
the source's own versions, so a column of them is sound, and one number for a file is not. In a group written only over HTTP, nothing tells a
date from a counter, and the user's word stands.

"Every row lost" is too weak a test for a group stuck at a mistyped version, since each night's new items do apply. Hence nine in ten.

## Files

A quote in tab-separated text is truly ambiguous: `"Open` ... `12"` is also one valid cell of three lines. The first million characters decide, and
a later cell that holds both a tab and a line end stops the import. For Delta, the log is replayed with the JSON and Parquet readers that were there already. It was checked
against a table that delta-rs wrote, with a checkpoint; what the replay cannot honour is refused.
