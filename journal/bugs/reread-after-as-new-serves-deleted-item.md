# reread-after-as-new-serves-deleted-item

Status: fixed
Rank: 2

After `--as-new`, reading the topic again put the deleted item's values on the new item.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

The old updates won by their versions.

## The fix

A change from before the last delete is overtaken.

## The test

`ReplayTest.newItemGetsItsUpdatesAndNothingOldWhenTheTopicIsReadAgain`, and `TableHistoriesTest`, whose seeded histories must end equal to their table
(`STREAMED_AND_READ_AGAIN`). The case's script waits for a consumer group that has members, and the connector no longer joins one. So it was run as a
copy that waits for the same offsets in the configured group.

## The cost

That of [places](../places.md).
