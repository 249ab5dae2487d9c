# keyless-child-lifts-standing-block

Status: fixed
Rank: 2

In a child table without a key, an insert lifted a block that nobody had deleted.

## Who found it, and how it showed

A tester, a model that wrote none of the code, on release 0.5.0. A table of blocks was truncated, and the reload of its first row served the video.

## The cause

Every debt of such a table was paid as if it stated all deletes.

## The fix

A payment removes a hiding child only if that was staged at or above the table's floor, since only a logged change can have taken it. A logged delete also removes its row by its values, which covers a child from before the floor.

## The test

`PostgresChildrenTest.blockWithoutAKeyIsLiftedByItsDeleteButByNoOtherRowsInsert`. The test after it guards the deletes below the floor.

## The cost

The rule begins at `upgrade finish`. Such a payment looks at the catalog, the epoch and the staged list. Of two equal blocks from before the floor that are both deleted at once, one can stand until an operator lifts it.
