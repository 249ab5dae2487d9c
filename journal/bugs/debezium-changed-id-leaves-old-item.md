# debezium-changed-id-leaves-old-item

Status: fixed
Rank: 1

A Debezium update that changed the id column left the old item served for good.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

The reader looked only at the new row.

## The fix

If the old row shows another id, the event is read as that id's delete and the new id's creation, also in a replay. Without `REPLICA IDENTITY FULL`
Debezium sends no old row, and nothing shows the change.

## The test

`EventsTest.updateOfTheIdEndsTheOldItemAlsoInAReplay`. The case's script waits for a consumer group that has members, and the connector no longer
joins one. So it was run as a copy that waits for the same offsets in the configured group.

## The cost

None.
