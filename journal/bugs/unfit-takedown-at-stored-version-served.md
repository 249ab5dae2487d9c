# unfit-takedown-at-stored-version-served

Status: fixed
Rank: 2

A garbled takedown at the stored version did not hide its item.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

Its version was only announced, which lost to the stored one.

## The fix

Such a letter gets a hold, as one with other content does.

## The test

`ReplayTest.unfitTakedownAtTheStoredVersionWithholdsUntilItIsReplayed`. The case's script waits for a consumer group that has members, and the
connector no longer joins one. So it was run as a copy that waits for the same offsets in the configured group.

## The cost

A read of rows for letters whose announcement loses.
