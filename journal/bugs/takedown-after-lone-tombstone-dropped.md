# takedown-after-lone-tombstone-dropped

Status: fixed
Rank: 2

If compaction had left only the tombstone of a row's delete, and later only an update of the row that was inserted again, that update was dropped in silence, even a takedown.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with PostgreSQL and Debezium itself.

## The cause

An update with a lower version counts if the database made it after the delete. A tombstone has no time or log position, so nothing was after it.

## The fix

The tombstone takes a place just after that of the value which it ends. Going by offsets alone was weighed, and would let a resent update of the old row bring that back.

## The test

`EventsTest.rowWhoseInsertWasCompactedStartsAgainAfterALoneTombstone`.

## The cost

None.
