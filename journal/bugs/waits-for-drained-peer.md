# waits-for-drained-peer

Status: fixed
Rank: 2

A node that rebooted after a peer had been drained in its absence waited for that peer for ever.

## Who found it

An independent tester, a model that wrote none of the code, by reading. It was then reproduced in the simulator.

## How it showed

The node named the departed peer as a missing witness, and was never replaced, since it was alive.

## The cause

It chose its witnesses by the members in its own log.

## The fix

A witness also gives the members that it knows to be committed. If they are later, the node asks those, and is bound to that witness's log, which
holds all that the earlier members acknowledged. It also asks every node that calls it, so it needs to know none of them.

## The test

`LastCopyTest.rebootedNodeDoesNotWaitForPeersThatWereReplacedInItsAbsence`.

## The cost

None.
