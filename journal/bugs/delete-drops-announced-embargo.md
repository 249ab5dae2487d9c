# delete-drops-announced-embargo

Status: open
Rank: 2

A delete and a creation drop a time of `serve` that was announced and not yet read, so the new item is served. An announced takedown stays.

## Who found it

An independent tester, a model that wrote none of the code, on real processes, while attacking the fix of [sweep-lifts-embargo](sweep-lifts-embargo.md).

## The cause

`Tombstones.floor` turns the debt into a floor, and `Remnants` keeps values but no debts. A dead letter's hold and an announced link go the same way.

## The next step

Carry the debt over, and let its payment leave only a remnant. That payment must also end the debt on a tombstone and under a later life, where it loses today, or the new item would be hidden for good. It was not tried, for lack of time.

## The test

`KeptToHideTest.announcedTimeOutlastsItsItem`
