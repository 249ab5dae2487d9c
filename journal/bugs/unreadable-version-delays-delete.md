# unreadable-version-delays-delete

Status: fixed
Rank: 2

Debezium's delete of an item became a dead letter if the made-up version in its old row could not be read. The id's next item then had the old one's other groups.

## Who found it, and how it showed

A fixer, a model, by reading. Its test then showed it with a real broker, and events that the test writes.

## The cause

The version was read before it was found to be of no use, and the tombstone was skipped as a repetition of the delete.

## The fix

An item's delete takes a version that cannot be read for none, and goes by its place.

A delete that is unread in another partition also ends the old groups only when it arrives. Ending them at the insert was weighed,
and is [not sound](reload-after-compaction-wipes-groups.md). That wait is the source's lag, which its state shows.

## The test

`EventsTest.deleteWithAnUnreadableVersionStillEndsItsItem`.

## The cost

None.
