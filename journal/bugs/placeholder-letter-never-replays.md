# placeholder-letter-never-replays

Status: fixed
Rank: 2

A Debezium update with a placeholder could never be replayed, and its item stayed pending through all later updates.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

Staging takes no unchanged values from a group that is owed, and the letter's own version was the debt.

## The fix

Such a letter records the version before it. A replay fills it from the stored value once that version is stored, so a discarded letter breaks the
chain. A letter of an earlier release is filled only if its version is the stored one plus 1.

## The test

`ReplayTest.updatesWithPlaceholdersReplayInAChainThatNoDiscardedOneBreaks`. The case's script waits for a consumer group that has members, and the
connector no longer joins one. So it was run as a copy that waits for the same offsets in the configured group.

## The cost

A read of the row for each such letter, when it is kept and when it is replayed.
