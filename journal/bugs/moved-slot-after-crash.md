# moved-slot-after-crash

Status: fixed
Rank: 1

A slot that was advanced while Freshet was down, after a crash or a full stop, was not noticed, and the skipped changes were lost.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

A taken-down and a deleted item were served, and a new one was not, while the source said `running`.

## The cause

The connector confirmed positions to the server before its epoch had recorded them. So after a crash a slot that was ahead of the record proved
nothing, and was believed.

## The fix

It confirms only what the epoch has recorded. A slot that is further on was then always moved by another program, and starts a new epoch.

## The test

`PostgresUpkeepTest.slotThatWasMovedAfterACrashCostsASnapshot`.

## The cost

The record is written every second, not every third. The slot trails staging by up to a second, and stands still while the control group is away.
