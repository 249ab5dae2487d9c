# late-delete-fails-the-simulator

Status: fixed
Rank: 3

The simulator did not know that a delete which loses to a bulk row still ends the earlier item, and reported the ended values as lost.

## Who found it

The simulator, in seeds 16, 30, 42, 69, 91 and 299 of the first 400 on five nodes.

## How it showed

`acknowledged-writes-survive` or `served-exactly-at-the-cut` failed: the item lacked an early write of another group than the owner.

## The cause

[The fix of an import that overtakes a delete](import-overtakes-delete.md) drops such values on purpose, and the checker was not taught that. The rule has the
effect that the delete would have had just before the bulk row. So the fault was the checker's, and the product is unchanged.

## The fix

`LateDeletes`, from what clients sent and were told. A value may be gone only if it may have come before a bulk row that may have overtaken a stated
delete. In return it must be gone where only a bulk row can have beaten the delete. The workload and the seeds are unchanged.

## The test

`SimulationTest.aDeleteThatLosesToABulkRowEndsTheEarlierItemAndNoMore`. With the rule taken out of the product, seed 30 fails `deleted-stays-deleted`.

## A wrong guess

The first checker also demanded the end where the delete tied with the bulk row (seed 88). A row at the delete's own version is no later item.
It still took a resend that is answered without a version for proof of a tombstone (seed 299), though an ended value has no version either.

A model that did not write it then found it looser than needed, for later adds, for a row of the same export, and for values read after the delete. All three are checked now.
Seeds 10841 and 11070 showed one more form: once a read of the source has replaced the bulk row, the late delete is answered `applied`, at the owner's version.

## The cost

None.
