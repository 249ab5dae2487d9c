# replay-drops-takedown-of-deleted-item

Status: fixed
Rank: 3

`replay` threw away a deleted item's unusable letter by comparing its version with another group's.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

The tombstone's version, which is the owner's, was used for a letter of any group.

## The fix

It is used for the owner's letters only.

## The test

`ReplayTest.ownersTombstoneOvertakesNoLetterOfAnotherGroup`. The case's script waits for a consumer group that has members, and the connector no
longer joins one. So it was run as a copy that waits for the same offsets in the configured group.

## The cost

None.
