# too-many-columns-drops-index

Status: fixed
Rank: 2

A configuration within the limits made every search replica delete its index, and fail to build another.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

43 groups of 256 lists of numbers were added to a serving node.

## The cause

Such a field takes six columns, and an entry of the undo log had 16 bits for its column. Adding a field also copied the map of all numbers.

## The fix

The column has 24 bits. The entry holds the distance to the item's previous one in place of its position, so the remaining 40 bits cannot run out with age. The map is copied once for each change.

## The test

`ColumnsTest.theMostFieldsOfAConfigurationFitEvenAfterRenames`, which failed without the fix.

## The cost

None. The undo log is only in memory.
