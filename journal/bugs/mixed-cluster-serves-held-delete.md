# mixed-cluster-serves-held-delete

Status: fixed
Rank: 1

During an upgrade from 0.5.0, an item stayed served for up to five minutes after Debezium's delete, with no mark.

## Who found it, and how it showed

A tester, a model, ran Debezium's source on a node of 0.6.0 and the assembler on one of 0.5.0. A deleted item was served with its owner pending.

## The cause

A delete waits for an insert that would make it an update, behind a hold with the stamp `HIDING_IN_DOUBT`. That was written at any level, and to 0.5.0 it is an ordinary debt, which hides nothing.

## The fix

Until the finish, `WithheldRows` writes no holds. A delete is staged with the poll that read it, so it is still paired with an insert that comes with it or before it.
Changes behind a snapshot wait as they did in 0.5.0, and count as lag. `OldSpellings` waits for the finish if its group is served stale; 0.5.0 reads its other holds in the same way.

## The test

`DebeziumKeysTest.deleteNeedsNoHoldBeforeAnUpgradeIsFinished` and `DebeziumSnapshotsTest.changeBehindASnapshotNeedsNoHoldBeforeAnUpgradeIsFinished`. The wait of `OldSpellings` has none.

## The cost

Until the finish, two of 0.5.0's faults remain on upgraded nodes too. A move whose insert is late ends the item's other groups, or lifts a takedown for a moment. A takedown behind a snapshot is late.
