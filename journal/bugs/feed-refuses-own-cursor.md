# feed-refuses-own-cursor

Status: fixed
Rank: 3

The feed refused its own cursor when a scan stopped at a parent with a name of 510 to 512 bytes.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

A reader got 15 of 50 items, and then 400 for good.

## The cause

A parent's row has an id of its name and three more bytes, and the cursor took at most 512.

## The fix

It takes three more.

## The test

`FeedCursorTest.aScanMayStopAtAParentWithTheLongestName`.

## The cost

None.
