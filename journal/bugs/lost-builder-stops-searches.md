# lost-builder-stops-searches

Status: open
Rank: 3

A frozen builder stopped a first load's searches for 18 s.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

Two of three replicas were resting when the builder froze.

## The cause

They asked the frozen node for its last files, and waited 4 s for one connection and 10 s for the next.

## The fix

A resting replica gives a round up as soon as the map calls its peer dead. In one run of the case, searches then waited 4.8 s, and none failed.

## The test

`BuildOnceTest.nobodyWaitsForTheFilesOfAFrozenBuilder`.

## The cost

None.

## What remains

Searches still wait while another replica opens and catches up, and fail if a large shard makes that long. The next step is to delete the resting replicas.
