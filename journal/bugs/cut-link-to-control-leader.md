# cut-link-to-control-leader

Status: fixed
Rank: 1

One cut link, to the control leader, stopped a shard's changes from ever becoming searchable.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

The node went on acknowledging writes. 38 to 50 of 200 deleted items stayed served for as long as the link was down, and the node failed every query.

## The cause

Heartbeats and the map went only straight to the leader. The node counted as dead, so the cut got a new epoch, of which it never heard. It kept its
leaderships, and released into the sealed epoch for ever.

## The fix

After 400 ms without an answer, a node also sends its heartbeats to another, which stands in for the leader as a deputy does. Once that works, all its
calls go that way, until the leader answers again. A node carries for another only while it reaches the leader itself, so nothing circles.

## The test

`CutLinkTest`, for every node and each direction.

## The cost

One more heartbeat from each node during an election. `CutTest.formerKeepersRefuseANodeThatMissedTheChange` now drops the control messages to keep its
node behind, since a partition no longer does.

## What did not work

At first every new node of a mass start tried the other seeds too, because a seed that said "wait" counted as a silent leader. Any reply of that node
now ends the detour.
