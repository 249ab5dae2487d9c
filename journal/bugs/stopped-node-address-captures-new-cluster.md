# stopped-node-address-captures-new-cluster

Status: fixed
Rank: 2

A cluster took in a whole new one, whose writes then changed its data, if the emptied machine of a node that was stopped without a drain was a seed of the new one.

## Who found it

An independent tester, a model that wrote none of the code, on real processes. Release 0.3.0 has it too.

## How it showed

Both new nodes served the old cluster's items, and a delete that was sent to them deleted one. No status had a problem.

## The cause

The fix of [drained-seed-captures-new-cluster](drained-seed-captures-new-cluster.md) judged only the call to an absent founder. Three more ways led an
empty node into a cluster: the leader's call to a silent member, a member's request in search of its leader, and Raft, whose leader added a founder's
waiting replica to its own group of the same name.

## The fix

Every bulletin and request names the sender's founders, and `ControlSeat.calledWhileEmpty` judges them all. Until a node has a cluster, only one of its
seeds may add its replica to a group.

A sole founder that the caller does not take for a founder may be new, or wiped after its peers' seeds were changed. Joining and founding could both be
wrong, so it waits while the calls last, and its status says what to do.

## The test

`JoiningTest`: `soMayThoseOfMembersThatWereOnlyStopped`, `membersThatLookForTheirLeaderDrawInNoNewCluster`,
`aFounderThatWaitsForTheOthersIsNotTakenIntoAnotherControlGroup` and `aLoneNodeAtTheAddressOfAMemberThatWasNoFounderWaitsUntilThatIsForgotten`.

## The cost

Up to three addresses in each control message. An emptied node whose seeds differ from its cluster's rejoins only through one of them.

## What remains

Empty nodes whose founders are all founders of the caller still join, since they look exactly like those after a wipe.
