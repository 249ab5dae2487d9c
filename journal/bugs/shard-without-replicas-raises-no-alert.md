# shard-without-replicas-raises-no-alert

Status: fixed
Rank: 3

`FreshetShardLeaderless` stayed silent when all of a shard's staging nodes were down.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code.

## The cause

Each node counted only its own shards.

## The fix

Every node also counts the shards that have no live staging node.

## The test

`MonitoringTest.shardWithoutNodesIsLeaderlessAndItsReplayedChangesHaveNoTime`.

## The cost

None.
