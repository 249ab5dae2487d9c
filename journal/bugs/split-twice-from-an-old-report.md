# split-twice-from-an-old-report

Status: fixed
Rank: 3

A shard that was split for its size could be split again at once, though it had only half of its items left. No answer was wrong, but shards are never merged, so every search paid for one more.

## Who found it

A model that tested collections. Release 0.6.0 has the same code.

## How it showed

A collection of 2.4 million items on a small heap got a second child of its first shard 50 ms after the first child served.

## The cause

The planner learns a shard's size from its leader's heartbeat. The child's report, which ends the split, can come before the parent's next one. The planner then read the parent's report from before its seal.

## The fix

A report says how many children its shard has handed rows over to. The planner ignores one that knows fewer than the map has. A report of release 0.6.0 does not say, and counts as before.

## The test

`SplitPlannerTest.reportFromBeforeASplitDoesNotSplitItsShardAgain`

## The cost

Up to two bytes in a leader's heartbeat.
