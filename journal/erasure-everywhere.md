# Erasure that is whole, and background work that harms nothing

## The problem

Testers, all models, found sixteen bugs of erasure, backups and disks in 0.5.0. `erase` confirmed in four ways while values were on disk, and the pass cut living rows.
Each time, erasure had reasoned from the present configuration about where a value could be, and background work had assumed that it would fit.

## The rule

Erasure changes no record that can still be served, and touches every shard unless it can prove which hold the value. The proof is a pass over all rows under the present configuration.
Values stay out of stores that it does not reach. Background work asks for its room first, removes what it wrote if it fails, and frees nothing that a reader holds.

## Options

Only the chosen ones were built.

| For | Option | Verdict |
|---|---|---|
| The rest of a hiding group, whose row lives | Keep it | It breaks the promise that a moderator's note goes |
| | Cut it, and let the next item owe that very version | Chosen. The bar is lowered to just below that version, so it needs no new mark |
| Copies of a removed linked group | Spread the erased parent | A removed group's links are not kept, and a split loses them |
| | Empty them all in the pass | Chosen. A rollback compares each item with its parent anyway |
| A removed group's parent | Erase every parent of that id | With numeric ids, erasing video 7 would take studio 7 from a rollback |
| | Go by the group that replaces it | Chosen. The pass recognises only a later group with the same link and all the fields. Any other old parent stays until `erase ID` or the next change of the configuration |
| An index without room for its copy | Wait | A machine holds one shard by the advice on sizing, so it might never finish |
| | Empty it, and fill it from staging while its peers answer | Chosen, except for a shard's only copy |
| A stalled upload | One limit for each attempt | A slow link would never get a part through |
| | A limit that doubles | Chosen |

## What went wrong

The first version let a pass look only at changed rows once one had run under the configuration. But a removed group's parent ends when *another* row is deleted. `ErasureOfEverythingTest` found the creator's name in its first run.

That version also took any group with the same link for a successor, and so [emptied living parents](bugs/erasure-empties-living-parent-of-removed-group.md). And before `upgrade finish`, one row that needed the new rules stopped the whole pass. Such a pass now leaves only those rows.

The wider test found two more bugs: [a mixed cluster confirmed early](bugs/mixed-cluster-confirms-erasure-early.md), and [children became dead letters](bugs/children-are-dead-letters-during-upgrade.md) during an upgrade.
It also failed once by its own fault. Its lookup service kept the rows of ended items, and the audit sent them again, which put them into the log. The manual says to delete such rows at their source, and the test now does.

## Figures

Three nodes on three cores held 260,000 items in one shard, with no memory for a copy. `erase ID` refilled the three replicas in turn in 70 s. All 129 writes and 129 searches meanwhile were right. That is one run.

## The three tests

| Test | What it does | What it leaves out |
|---|---|---|
| `ErasureOfEverythingTest` | Three nodes get random puts, patches, announcements, bulk rows, atomic writes and corrections, with lives and reused ids. The groups are plain, hiding, timed, linked, derived, looked up and removed, with children by HTTP, PostgreSQL and Kafka. There are dead letters, splits and a given-up build. It searches all files, and the unpacked values and records, also for values that edits replaced. A second run erases in the middle of an upgrade | Numbers and vectors, which `ErasureTest` has. In CI the earlier release is this tree at level 3 |
| `UnaskedErasureTest` | Moves the clocks by 16 days, beside writes and backups | A backup of over five minutes, which `ShardBackupsTest` simulates |
| `FullDiskTest` | Fills a real file system under drains and merges, an erasure, a second index, a split, and the copies of a node that joins | A backup, which writes to no node's disk. It is skipped without mount namespaces |
