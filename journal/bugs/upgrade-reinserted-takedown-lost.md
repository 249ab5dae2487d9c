# upgrade-reinserted-takedown-lost

Status: fixed
Rank: 1

A row that was deleted under 0.3.0, and inserted again as a takedown after the upgrade, was dropped in silence.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes and a real broker, with events that a script wrote.

## The cause

Versions started again only after a removal that had a place, and those of 0.3.0 have none.

## The fix

Only Debezium's delete left a version just above its source's. `NewRows` takes such a cell for a removal that precedes any of Debezium's values. A dead letter passes it only if the cell is
withheld or the value hides, since the letter may be older than the delete.

## The test

`PlacesTest.rowThatAnEarlierReleaseRemovedStartsAgain`.

## The cost

The first time that a topic is read again after the upgrade, such a row has its old values until its delete is read.
