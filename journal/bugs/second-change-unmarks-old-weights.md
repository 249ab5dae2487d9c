# second-change-unmarks-old-weights

Status: fixed
Rank: 3

A second change of configuration unmarked a thawed node's old weights.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

A follower was frozen while a weight was changed and a group was added. When it thawed, it answered at the new cut by the old weight, without `provisional_scores`, in 3 of 5 rounds.

## The cause

Replicas and gateways compared only the last two configurations.

## The fix

A replica marks every request that is more than one version behind. A gateway also compares a new configuration with the last one that it saw.
The control leader stores the version of each change that it begins to settle, and a node reads that when it starts. So a new leader also finishes what the last one began.

## The test

`RankingChangesTest`, whose two cases fail without the fix, and `ConfigurationTest.secondChangeDoesNotHideAChangeOfWeights` for the replica's comparison. No test freezes a node. The case, which does, passed in 2 of 2 runs.

## The cost

A node that is two versions behind gives provisional scores, even if no weight changed. So does one that has just started, until it has read two keys of the control group.

## What remains

A node that skips a change of weights, its reversal and a third change sees no difference. Nor does one that starts after two changes, before the leader has stored the first. Either could give a second unmarked answer only at a cut from before those changes.
