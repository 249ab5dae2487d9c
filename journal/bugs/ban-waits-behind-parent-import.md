# ban-waits-behind-parent-import

Status: fixed
Rank: 3

A live ban waited for the fan-outs of a whole import of parents.

## Who found it

An independent tester, a model that wrote none of the code, found it on release 0.3.0.

## How it showed

Beside an import of 2,000 creators with 2 million items, a banned creator's one item was served for 8 s.

## The cause

A leader worked only on the 256 oldest unspread changes, whoever had written them.

## The fix

While those places are full it looks further, and opens up to 256 more parents whose change is live or an announcement.

## The test

`LinkedGroupsTest.aLiveChangeDoesNotWaitForTheFanOutsOfAnImport`.

## The cost

Such a parent may be walked once more when its turn comes. Its token still waits for the older fan-outs of its shard, or fails.
