# reinserted-row-of-reused-id-dropped

Status: fixed
Rank: 2

When an item and its row in another table were both deleted and inserted again, and the row's revision started again, its events were dropped in silence.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes and a real broker, with events that a script wrote.

## The cause

The floor that a deleted item leaves forgot the place of its value, and versions started again only in a cell that was marked as gone.

## The fix

The floor keeps that place. `NewRows` lets an event pass any cell without a row, if it follows the last value or delete there.

## The test

`EventsTest.rowThatIsInsertedAgainPassesTheFloorOfItsDeletedItem`, with the two deletes in either order.

## The cost

A tombstone keeps one more place for each group that Kafka fills.
