# reread-hides-item-by-discarded-letter

Status: fixed
Rank: 2

When a topic was read again, a garbled event that was long overtaken and discarded hid its item anew.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

A new letter's hold went above whatever was stored.

## The fix

A hold from before the stored value withholds nothing. The letter itself comes back.

## The test

`ReplayTest.garbledEventThatWasOvertakenHidesNothingWhenItIsReadAgain`. The case's script waits for a consumer group that has members, and the
connector no longer joins one. So it was run as a copy that waits for the same offsets in the configured group.

## The cost

That of [places](../places.md).
