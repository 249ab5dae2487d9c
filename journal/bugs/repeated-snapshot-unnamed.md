# repeated-snapshot-unnamed

Status: fixed
Rank: 2

Between the first and the last row of a repeated snapshot, replies did not name the source, though rows that had been changed or deleted unseen were still served.

## Who found it, and how it showed

A model, by reading. `KafkaReloadTest.repeatedSnapshotNamesItsSourceUntilItIsSweptOrGivenUp` then failed.

## The cause

Only a snapshot's last row gave the sweeper work. But its first row already shows that the connector has started over.

## The fix

`UnendedSnapshot` keeps a gap that closes nothing, from that first row until the sweep. `sources resume` gives up a snapshot that will not end.
It does so only if nothing else waits for a yes, so that a yes to another question does not remove the mark.

| Option | Verdict |
|---|---|
| Count the snapshot as the sweeper's work | Not built. A snapshot that never ends would hold up first reads and restores |
| Mark first snapshots too | Not built. Nothing stored is outdated then, and a first table with one row marks no last row |
| Mark blocking snapshots too | Not built. The stream goes on where it paused, so they show no loss |

`snapshotThatMayBePartialWithdrawsNothing` expected no gap after an unended snapshot, and now expects this one.

## The first fix ended the gap too easily

It ended the gap whenever no marker showed an unended snapshot. A model that tested as an operator restored a backup from the middle of one. The backup held the gap but no markers,
so the gap ended, and a deleted row was served for ever under a healthy status. The same rule failed in three more ways: a blocking snapshot replaced the first row's marker,
a sweep was skipped because the broker had dropped rows, or the source turned to another group.

- The gap now ends only on evidence. Each table keeps the row with which its connector last started, and the first row of the last snapshot that was swept or left to an operator.
  The gap is dated by the first row, and needs such a snapshot that is no older. `sources resume` still gives it up.
- A backup holds the markers, about a kilobyte a table. They are read after the checkpoint and before the gaps and rows, so a restored cluster sees what a restarted one would, and sweeps.
- The regression test showed a worse failure without markers: a last row that was read alone counted as a table of one row, and a live row was withdrawn. In a larger table, the guard against losing most rows asks first.
  Such a row now withdraws nothing without a yes, unless an earlier snapshot of its table is on record.

| Option | Verdict |
|---|---|
| Only back up the markers | Not enough. The three other ways need no backup |
| Only keep the gap | Not enough. A backup between the last row and the sweep may hold no gap, and every restore would need a new snapshot |
| Wind the backup's offsets back to the snapshot's start | Not built. It reads the rows again, and the broker may have dropped them |

The tests are `RestoreTest.snapshotThatABackupInterruptedIsSweptAfterTheRestore`, and in `KafkaReloadTest` `repeatedSnapshotThatWasNotSweptNamesItsSourceUntilAnotherIs`,
`lastRowAloneIsNoWholeSnapshotWhereMarkersAreLost` and `unendedSnapshotOfOneGroupOutlastsItsSourcesTurnToAnother`. Each failed before the change.

## A late yes swept nothing

A question names its source only until it is answered. If the broker had dropped the snapshot's rows by then, the yes closed the question and withdrew nothing, and a second model saw 1,700 deleted rows served unmarked.
Such a yes now opens the same gap, dated by the yes. `KafkaReloadTest.yesToASnapshotWhoseRowsAreDroppedLeavesItsSourceNamed` failed before the change.

## What is left

Before a table's first row is read, its topic does not show the loss. Releases up to 0.4.0 kept no markers, so a snapshot that is under way at an upgrade, or in their backup, is neither swept nor named.
