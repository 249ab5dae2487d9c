# debezium-reinserted-takedown-lost

Status: fixed
Rank: 1

A takedown row that was inserted a second time, at revision 1, was dropped in silence.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

Outside the owner group an insert was a plain put, and lost to the delete before it.

## The fix

An insert that follows the row's delete, or that the database made after the stored value, starts the versions again. One that does not fit withholds
the group.

## The test

`TableHistoriesTest`, whose seeded histories must end equal to their table, with revisions that start again, and
`ReplayTest.unfitTakedownThatIsInsertedAgainWithholds`. The case's script waits for a consumer group that has members, and the connector no longer
joins one. So it was run as a copy that waits for the same offsets in the configured group.

## The cost

That of [places](../places.md).
