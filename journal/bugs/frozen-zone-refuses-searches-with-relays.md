# frozen-zone-refuses-searches-with-relays

Status: open
Rank: 3

While a zone is frozen, a fleet that is large enough for relays refuses searches for about 3 s, and answers others after over 2 s.

## Who found it, and how it showed

The model that redesigned a fleet's searches, in the simulator. On 123 nodes 1,119 searches were refused, and on 300 nodes 5,987 failed. No answer was wrong. The earlier design passed on 192 nodes, and fleets without relays pass.

## The cause

It is not known. [Hubs take turns](../hubs-take-turns.md#what-is-left-and-the-traps) has three guesses.

## The fix

None yet.

## The test

`bin/freshet simulate --scenario uneven --nodes 123`, with seed 1, which is expected to fail.

## The cost

None yet.
