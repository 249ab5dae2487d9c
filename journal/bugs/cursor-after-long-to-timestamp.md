# cursor-after-long-to-timestamp

Status: fixed
Rank: 2

A cursor skipped all further items, or repeated them, after its sort field changed from `long` to `timestamp`.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

Paging ended after 10 of 30 items, with status 200.

## The cause

A timestamp's key counts microseconds, but the cursor's hash did not tell the two types apart.

## The fix

The sort key says whether it is a timestamp, so such a cursor gets status 400. Searched fields are put in the order of their ids, so that
reordering the file ends no cursor.

## The test

`CursorsTest.aCursorDoesNotPassFromLongsToTimestamps`.

## The cost

Cursors have a new format. Those of 0.3.0 are still taken, and cannot be checked for this change.
