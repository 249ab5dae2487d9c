# frozen-leader-stops-searches-ten-seconds

Status: fixed
Rank: 2

One frozen node stopped all searches for ten seconds.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

A shard's leader held the only search copy at the cut, since the other two had been late for 2.5 s. Then it froze.

## The cause

The other copies' catch-up asked the frozen node, and waited 10 s for a handshake, though a new leader had spoken within a second.

## The fix

`GenerationSource` gives up a call to a replica that has lost the lead, or that the map calls dead, and passes over dead ones when it chooses the next. In one run of the case, searches then waited 1.3 s, and none failed.
The cut now also [waits for a second copy](../two-copies.md) for 2 s.

## The test

`GenerationSourceTest`.

## The cost

A change of leader repeats one page of a catch-up.
