# lost-builder-stops-searches

Status: fixed
Rank: 3

A frozen builder stopped a first load's searches for 18 s.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

Two of three replicas were resting when the builder froze.

## The cause

Only the builder held the cut. The others had closed their indexes, and first asked the frozen node for its last files.

## The fix

No replica rests: every one indexes a first load. See [two copies](../two-copies.md).
An earlier fix only ended the wait for the frozen node's files, and searches then still waited 4.8 s.

## The test

`TwoCopiesTest.firstLoadNeverRestsOnOneCopy`, which fails without the fix.

## The cost

About 30% of a first load's speed, by [the earlier runs](../building-once.md). It was not measured again.
