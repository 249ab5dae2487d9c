# keyless-delete-with-generated-column-is-lost

Status: fixed
Rank: 3

A block without a key, with a mapped generated column, stood if it was deleted before a new snapshot had reached it. No release had this bug.

## Who found it, and how it showed

A tester, a model that wrote none of the code, who attacked the fixes of children before their release. The item stayed hidden, and the source asked. `sources resume` lifts the block.

## The cause

The log lacks one of the values that name the row, and a payment spares children below the floor.

## The fix

During a snapshot, the reader removes the staged children that have the values which the log gives. The payment brings back those that still have rows.

## The test

`PostgresChildrenTest.blockWithoutAKeyThatIsDeletedBeforeANewSnapshotReachesItIsLifted`.

## The cost

One read of staging for each such change during a snapshot.
