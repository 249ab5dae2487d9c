# tombstone-drops-conflicting-pardon

Status: fixed
Rank: 2

While its item was deleted, a pardon at the stored version was dropped with no letter, and the old takedown bound the id's next item.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, saw it in a random workload. A script then showed it on real processes.

## The cause

A tombstone passed on a conflict only for a takedown or an early row.

## The fix

It passes on the conflict of any event with a value that it keeps, so the event is a letter, as for a live item.

## The test

`PlacesTest.eventThatContradictsWhatATombstoneKeepsIsAConflict`.

## The cost

The letter needs a replay.
