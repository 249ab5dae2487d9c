# one-upgraded-node-stops-the-others

Status: fixed
Rank: 2

One node that was started with a newer release was not refused, and stopped the other two, again at each start.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

With 0.3.0 beside 0.2.0, the new node led a shard and committed an entry that the old ones could not read.

## The cause

Both releases had version 1 of the peer protocol.

## The fix

0.4.0 has version 2, so its handshake with any earlier release fails, and the old nodes go on as a majority.

## The test

`SystemRuntimeTest.aNodeOfAnEarlierReleaseGetsNoHello`.

## The cost

The new node has raised its folder's format by then. To go back, empty that folder.
