# as-new-serves-old-row

Status: fixed
Rank: 2

`replay --as-new` served a row as it was before a takedown that the stream had already delivered.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

Up to 4 of 20 taken-down rows were served for good.

## The cause

The rows were read before the creation, and the tombstone forgot the update that it refused in between.

## The fix

The replay only announces the creation, and the connector reads the row after it, with the item's rows in the source's other tables.

## The test

`PostgresItemsTest.rowThatIsDeclaredNewIsReadAfterItsCreationWithItsOtherRows`.

## The cost

The item is pending for a moment after the command has returned.
