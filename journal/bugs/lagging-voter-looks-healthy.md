# lagging-voter-looks-healthy

Status: fixed
Rank: 2

`status` was healthy while a voter was far behind in the log, which invited the restart that stops its shard.

## Who found it

The journal listed it, in [placement and healing](../placement-and-healing.md).

## How it showed

A follower that got no entries, but answered pings, counted as caught up.

## The cause

A copy counted once it was a voter and knew its leader.

## The fix

A leader reports each voter that lacks an entry which it had applied 3 s earlier, and `status` names that copy. The control group does the same.

## The test

`HealingTest.aVoterThatLagsIsNamedUntilItHasCaughtUp`.

## The cost

`status` is not healthy while the link between a leader and a follower is cut.
