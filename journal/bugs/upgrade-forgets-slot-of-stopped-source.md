# upgrade-forgets-slot-of-stopped-source

Status: fixed
Rank: 3

A source that was stopped at the upgrade from 0.3.0, and then removed, kept its slot for good.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

The slot was left, and the cluster was healthy.

## The cause

Slots are dropped by their notes, which were written only once the source had passed its checks.

## The fix

A connector first notes the server of its stored epoch, if that has no note.

## The test

`PostgresUpkeepTest.slotThatAnEarlierReleaseMadeIsDroppedThoughItsSourceNeverRanAgain`.

## The cost

None.
