# id-collation-skips-rows

Status: fixed
Rank: 2

Changing the id's collation during a snapshot made it skip rows in silence.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

30,000 of 60,000 items were served.

## The cause

The snapshot went on above its last id in another order, and the collation was not in the epoch's fingerprint.

## The fix

It is now.

## The test

`PostgresUpkeepTest.newCollationOfTheIdDuringTheSnapshotSkipsNoRow`.

## The cost

Every fingerprint changes, so each source takes one snapshot at the upgrade. That also brings in what 0.3.0 missed.
