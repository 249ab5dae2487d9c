# naming-a-life-unmarks-old-items-values

Status: fixed
Rank: 2

Naming a life ended the gap, and left the old item's values on the new one.

## Who found it, and how it showed

A model that wrote none of the code, with a script against the unchanged programs and real servers.

## The cause

The gap ended by the configuration alone.

## The fix

Only `reuses_ids: false` ends it. Lives hand it on to a gap of each group concerned, which ends with that group's reload or with a yes.
That alone was not enough. A run with real Debezium showed that the reload kept the old value, since the old item's row lost to the new life and still marked the value as seen. Such a row now marks nothing. See [the rule](../doubts-and-proofs.md).

## The test

`OldItemsRowsTest.snapshotThatChangesAnItemNamesItsSourceUntilTheRemedy`, `KafkaReloadTest.snapshotWithLivesEndsAnEarlierItemsValueThatWasStoredWithoutOne`.
The finder's script gets no verdict, since searches now close. A copy starts on 0.5.0, upgrades, names the lives, takes a snapshot and demands that the old value is gone.

## The cost

These gaps close searches, since a delete may be missing.
