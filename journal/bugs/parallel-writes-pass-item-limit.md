# parallel-writes-pass-item-limit

Status: fixed
Rank: 3

Requests in flight together took one item past its limit of size.

## Who found it

An independent tester, a model that wrote none of the code, found it on release 0.3.0.

## How it showed

An item held 10 MB under a limit of 8 MiB.

## The cause

Each batch was checked against the staged row alone. A patch was also sized by its own bytes, and not by the value that it made.

## The fix

`ItemSizes` counts the batches that were admitted and are not answered yet, and sizes a patch or an amendment by its merged value.

## The test

`RoomTest.writesInFlightTogetherTakeNoItemPastItsLimit` and `aPatchCountsWithTheValueThatItIsMergedInto`.

## The cost

A leader decodes each small batch once more.
