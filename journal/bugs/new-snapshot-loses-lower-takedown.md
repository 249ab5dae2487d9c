# new-snapshot-loses-lower-takedown

Status: fixed
Rank: 2

If a row was deleted and inserted again while Debezium had no slot, the new snapshot's row had a lower version and was dropped in silence, even a takedown.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, by reading. A test of the rules then showed it. It was not run on real processes.

## The cause

A lower version counts if the database made the event after the stored value, by its time and its log position. A snapshot's row has no position.

## The fix

A snapshot's row is the newer if it has a later time and lies later in the same partition. The old row's events, read again, then lose to it.
This does not hold where the version is the log position, since a snapshot may carry the slot's old one.

## The test

`PlacesTest.laterSnapshotsRowWithALowerVersionIsOfANewRow`.

## The cost

In the owner group such a row is a dead letter that withholds its item, as an update with a lower version is.
