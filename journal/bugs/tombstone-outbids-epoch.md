# tombstone-outbids-epoch

Status: fixed
Rank: 2

A row of a deleted item made the connector bid against another source's version, which cost a snapshot or ended the source for good.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

After a delete at version 2^63-1, the number of the next epoch overflowed, and no slot could be named.

## The cause

A tombstone's version is the owner's, but it counted as a rival in every group. Nothing bounded the bid.

## The fix

It counts only in the owner group. A row that loses to a version too high to pass is a dead letter. A counter that has overflowed goes on above the
epochs in use.

## The test

`PostgresItemsTest.tombstoneOfAnotherWriterIsNoRivalOfAnotherGroup`, `rivalThatNoEpochCanPassIsOneLetter` and
`counterOfEpochsThatHasOverflowedIsMended`.

## The cost

None.
