# reread-of-lone-tombstone-kills-newer-item

Status: fixed
Rank: 2

Reading a compacted Debezium topic again let an old tombstone delete the newer item.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

The row remembered the delete's offset, and the tombstone's is one higher.

## The fix

A delete from before the last creation is overtaken, and a lone tombstone takes the place just before its own.

## The test

`ReplayTest.loneTombstoneFromBeforeTheItemDeletesNothing`. The case's script waits for a consumer group that has members, and the connector no longer
joins one. So it was run as a copy that waits for the same offsets in the configured group.

## The cost

That of [places](../places.md).
