# machine-lost-at-founding

Status: fixed
Rank: 2

A machine that was lost during the first placement left its shards unstarted.

## Who found it

The simulator. The manual then stated it as a limit.

## How it showed

The shards waited for a node at the lost address.

## The cause

A group is founded only by all its founders, and the planner moves no copy of a group without a leader.

## The fix

Once a founder counts as lost, the shard gets another group, as a split's child does: on another node if there is one, and else on those that are
left. Staging gets a first shard's replica only once the map says that it is founded, so a group that is given up holds nothing.

## The test

`JoiningTest.shardsBeginWithoutAMachineThatIsLostAsTheyArePlaced`.

## The cost

A new cluster's first write waits for one more step of the control group.

## What remains

The control group itself is founded only by all its founders, which is what keeps wiped nodes from starting a second history.
