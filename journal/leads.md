# Leads

Testers and fixers, all of them models, noted these by reading or saw them once. None has a case yet.

| Area | Suspected |
|---|---|
| Kafka | A letter whose delete was compacted away can be replayed after the sweep. So can one that names no item, in a group that can hide, after a truncation |
| | A delete that is unread in another partition, or is a letter, ends the old item's groups only when it arrives |
| | A missing topic stalls truncations and the work behind them. The source is `retrying` meanwhile |
| PostgreSQL | A random workload with generated columns, DDL and kills ended `paused` in two runs of three, over takedowns that had lost their rows without a `DELETE`. The index equalled the tables, but a `DELETE` may have been missed |
| | Row security behind a view may escape the check |
| | A takedown in a row that changes without a pause may wait 2 s, while a release in the item's other table has gone on |
| | If a table is renamed and remapped during the upgrade's stop, its deletes under the old name are only withdrawals |
| | A renamed source, and one restored from an earlier release's backup, takes the spelling of ids that its tables call for, unasked |
| Shards | `RecordBuilder.awaitsFirstInput` looks only at the first input's group |
| | A parent's copy is not held to the limit on an item's size |
| | A small parent's token waits behind a large one's fan-out: 6.2 s once, just after a first load |
| Cluster | `simulate --nodes 5 --seed 250` fails at `216a4b8`: after 90 s a node lacks the newest map. It was not looked into. Later code passes it, perhaps only because the seed now does something else |
| | With two copies, and old disks on both nodes 16 s apart, seed 1003 of `RandomFaultsTest` does not heal |
| | A cluster with one assembler node has no way round a cut link to it |
| | An emptied sole seed that no member reaches in its first 10 s founds a second cluster |
| Imports | PostgreSQL's array of one entry, such as `{taken_down}`, is stored as that keyword with exit 0, so `hide_when` misses it |
| | A gzip file with zeros at its end is refused, though 0.3.0 read it |
| Restores | A backup of 0.2.0 restores stream values as bulk rows, so other content at the same version wins where it was a `conflict` |
| | A damaged top `manifest.json` stops `restore --at` and `backup --full`, though `points/` has a copy |

## Checks that are looser than in 0.3.0

Each followed an intended change of behaviour, and a model that did not write it found it looser.

- `StagingCheck` lets an as-of row answer `conflict` if its timing allows a shared fence, and not only if the fences are equal.
- `Shown` and `ServedVersion` accept `[n, 1]` with no proof of a tie, and a parent's version of any length.
- `OverloadTest.deleteWithNoVersionDoesNotOvertakeTheCreationBeforeIt` throttles a neighbour's line, and no longer one of the same item.
- `RoomTest.nodeOutOfHeapStopsNewItemsButNoUpdateDeleteOrTakedown` no longer sends a plain put to the group that can hide.

`PlantedDamageTest.eachKindIsFoundAndRepairedOnEveryCopyWhileQueriesAreAnswered` is unchanged, but probably passes only because its copies are rebuilt within a get's timeout.

## Not tried

The throttle by the index's rate, by a tester; the console, since its fixes; Debezium itself; an unclean election among several brokers; a hung disk in `freshet faults`; fan-outs on a full disk; more than 48 nodes on one machine; 0.3.0's Java client as a library.
