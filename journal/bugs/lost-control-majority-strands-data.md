# lost-control-majority-strands-data

Status: fixed
Rank: 2

With two control disks lost, sound data nodes acknowledged writes that could be neither searched nor backed up.

## Who found it

An independent tester, a model that wrote none of the code, on real processes of 0.6.0.

## The cause

An emptied member is readmitted only by a majority of the remaining voters. Nothing could found the group again, and `status` named no remedy.

## The fix

`freshet recover` founds the group anew, and `status` names it. [The design](../recovery.md) has the reasons.

## The test

`RecoveryTest`, the simulator's scenario `recovery`, and `FaultsTest.promisesHoldWhenTheControlGroupIsLostAndRecovered`

## The cost

An operator must run the command, resume the API keys and end the gaps of Kafka sources.
