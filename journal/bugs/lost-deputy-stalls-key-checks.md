# lost-deputy-stalls-key-checks

Status: fixed
Rank: 3

After the loss of a zone, some gateways of a fleet with API keys held every request for up to 3.4 s.

## Who found it, and how it showed

A run on 75 real machines, in which the slowest search took 4.4 s against a must of 1.5 s. No answer was wrong. The simulator's fleets have no keys, so they never showed it.

## The cause

A request needs a copy of the keys that is under 2 s old, and a fleet's node reads it through its deputy. The read went to one lost deputy after another, and waited 1, 2 and 3 s for them.
All deputies could also lie in one zone. [The journal](../a-lost-zone-and-a-cold-fleet.md) has the trace.

## The fix

Deputies are spread evenly over the zones. A node that has lost one asks those of other zones, and its open calls follow the first that answers. The keys are read again after half a second.

## The test

`DeputiesTest.noReadWaitsLongForAZoneThatIsLostWithTheLeader`.

## The cost

A busy gateway reads the keys twice a second, and not once. Deputies change while a cluster's zones join, and when a zone returns.
