# replacement-wait-starts-anew

Status: fixed
Rank: 3

Each new control leader began the wait for a dead machine again, so frequent elections put off its replacement.

## Who found it

A run of 1,000 processes, in [the fleet's journal](../fleet.md).

## How it showed

A dead machine was not replaced in 90 s.

## The cause

The wait was counted only in the leader's memory.

## The fix

Each node notes since when its map has shown another as dead, and a new leader goes on from there. It still gives every node two timeouts to be heard.

## The test

`HealingTest.aNewControlLeaderDoesNotBeginTheWaitForADeadNodeAgain`.

## The cost

None.
