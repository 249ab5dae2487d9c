# console-misleads

Status: fixed
Rank: 3

The console gave a restart's time as an arrival, blamed the node for a mistyped key or a `%`, kept its map green beside problems, and could not explain the id `..`.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code.

## The cause

Five separate slips.

## The fix

Changes from before a leader's election have no time. A key is checked before it is sent. The address is decoded leniently. A node or shard that a problem names is degraded. The two routes take the id as a parameter too.

## The test

Four tests in `ConsoleTest`, in a browser, and `MonitoringTest.shardWithoutNodesIsLeaderlessAndItsReplayedChangesHaveNoTime`.

## The cost

None.
