# delete-of-row-with-null-id-closes-searches

Status: fixed
Rank: 2

With the id outside the key, the delete of a row whose id was NULL closed searches.

## Who found it, and how it showed

A tester, a model that wrote none of the code, suspected it by reading. The test below showed it.

## The cause

No earlier event gave the row an id, which was taken for events that had expired.

## The fix

If the topic shows the row from its insert or its snapshot on, it never had an item, and nothing is lost.

## The test

`DebeziumKeysTest.deleteOfARowThatNeverHadAnIdIsNoGap`

## The cost

None.
