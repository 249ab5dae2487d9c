# backup-after-move-cannot-be-restored

Status: fixed
Rank: 1

A backup that was taken after a Debezium source's database had moved could not be restored.

## Who found it, and how it showed

A model, by reading, before 0.5.0 was released.

## The cause

The backup held the time of the move as a bare number, and the restore takes only objects. The test read the entry, but never restored it.

## The fix

The entry is an object.

## The test

`StaleRepliesTest.backupHoldsTheTimesOfAMoveAndOfACompleteImport`.
