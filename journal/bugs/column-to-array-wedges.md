# column-to-array-wedges

Status: fixed
Rank: 1

Changing a column from text to text[] stopped the source for good.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

It was `retrying` with the detail "start", also after a restart.

## The cause

The new epoch read an older change by the column's new type, and the reader of arrays threw an exception that nothing took for the row's own.

## The fix

The log names each column's type. An inherited value of another type counts as missing, so the row is read from its table, and a live one ends the
epoch. Any failure to read one value is that row's dead letter.

## The test

`PostgresUpkeepTest.columnMayBecomeAnArrayWhileTheSlotHoldsOlderChanges`.

## The cost

Rows with inherited changes are pending for a moment after a change of type.
