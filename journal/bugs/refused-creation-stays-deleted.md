# refused-creation-stays-deleted

Status: fixed
Rank: 2

If staging refused an `INSERT` under a deleted id, as for its size, correcting the row did not bring the item back.

## Who found it

An independent tester, a model, who read the code and did not run this.

## How it showed

The item stayed deleted, with a dead letter.

## The cause

A refused creation was announced as a plain change, which a tombstone refuses.

## The fix

It is announced as a creation.

## The test

`PostgresItemsTest.creationThatStagingRefusesIsServedOnceItsRowIsCorrected`.

## The cost

None.
