# as-new-drops-update-with-placeholder

Status: fixed
Rank: 2

`replay --as-new` threw away an update with a placeholder, and left the item pending for good.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

The rows were read before the page, so the update still met the tombstone, and was reduced to an announcement.

## The fix

An item's letters go one to a round. An update is reduced only if the group can be looked up.

## The test

`ReplayTest.newItemGetsItsUpdatesAndNothingOldWhenTheTopicIsReadAgain`. The case's script waits for a consumer group that has members, and the
connector no longer joins one. So it was run as a copy that waits for the same offsets in the configured group.

## The cost

A round for each letter of an item within a page.
