# new-cluster-skips-events-of-named-group

Status: fixed
Rank: 1

A new cluster with a named `group.id` started at the old cluster's offsets, and missed every earlier takedown.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

An offset's bookmark named the topic and the group, but not the cluster.

## The fix

It names the cluster and the source, and any other's offset is ignored (`StartingPoints`).

## The test

`OffsetsTest.newClusterUnderAnOldGroupReadsEverything`. The case's script waits for a consumer group that has members, and the connector no longer
joins one. So it was run as a copy that waits for the same offsets in the configured group.

## The cost

At the upgrade, a named group's offsets name no cluster, so reading goes on from the cluster's own copy, some seconds earlier.
