# frozen-zone-refuses-searches-with-relays

Status: fixed
Rank: 3

While a zone was frozen, a fleet that is large enough for relays refused searches, and answered others after over 2 s.

## Who found it, and how it showed

The model that redesigned a fleet's searches, in the simulator. On 123 nodes 1,119 searches were refused, and on 300 nodes 5,987 failed. On 291 real machines 42,000 were refused. No answer was wrong.

## The cause

Without the zone, some shards were nearly full. All callers chose the same one of their two replicas. Their relays were late and so were hedged, which doubled those shards' work.
Hubs then sent further batches out of turn, and their limits fell.

## The fix

Replicas share by capacity, only a silent relay is hedged, and a slow hub keeps to its turns. [The journal](../sharing-a-fleet.md) has each step's figures.

## The test

`BusyHostsTest.aFleetWithRelaysAnswersEverySearchWhileAZoneIsFrozen`, which is `bin/freshet simulate --scenario uneven --nodes 123` with seed 1. Its slowest search took 0.7 and 1.0 s in two builds.

## The cost

A stalled relay is hedged a round trip or two later than before.
