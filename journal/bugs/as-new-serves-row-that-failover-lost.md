# as-new-serves-row-that-failover-lost

Status: fixed
Rank: 2

After a failover and `replay --as-new`, an item was served with an approval that the database lacked.

## Who found it, and how it showed

A tester, a model that wrote none of the code, on release 0.5.0. The approval had been written after the delete of its video, and the standby had neither.

## The cause

A row on a tombstone waits for the next item, and refused the sweep's withdrawal, which names no life.

## The fix

A tombstone takes the withdrawal of a row that is for whichever item has the id.

## The test

`PostgresProgressTest.sweepReachesARowThatWaitsForADeletedIdsNextItem`.

## The cost

None. The rule begins at `upgrade finish`.
