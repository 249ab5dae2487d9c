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

## What is left

Before a table's first row is read, its topic does not show the loss. A backup holds no markers of snapshots, so a restore in the middle of one ends this gap without a sweep.
