# as-new-revives-rows-deleted-later

Status: fixed
Rank: 2

`replay --as-new` brought back rows that the source had deleted after their insert became a letter.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

Every creation overruled the tombstone, whichever came first.

## The fix

A letter from before the last delete is overtaken.

## The test

`ReplayTest.asNewRevivesNoRowThatWasDeletedAfterItsLetter`. The case's script waits for a consumer group that has members, and the connector no longer
joins one. So it was run as a copy that waits for the same offsets in the configured group.

## The cost

That of [places](../places.md).
