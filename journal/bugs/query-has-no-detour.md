# query-has-no-detour

Status: fixed
Rank: 2

With fewer than three search copies, a gateway whose link to the only replica at the cut was cut failed its queries for that shard.

## Who found it

The simulator's scenario `one-part`, when its clients also used the two nodes at the ends of the cut link.

## How it showed

With one search copy, a get through the cut-off gateway had no answer for 5 s. With two copies on nodes that were cut from each other, the same
happened, probably because only the assembler's own copy kept up. No answer was wrong.

## The cause

`Scatter` asked each replica itself, and used a relay only to spread a search of over 48 calls.

## The fix

While a search node does not answer and the map calls it alive, the gateway probes it through one other node after another (`route/Detours`). A way
that answers is offered as one more choice, behind the replicas that are reached directly. The direct link is probed meanwhile, and used again once it
answers.

## The test

`ReadPathTest.aCutLinkToTheOnlyReplicaStallsNoQueryForAQuarterOfASecond`, for each direction. The simulator's `one-part` now sends its clients through
both ends of each cut link too.

## The cost

The first queries after a cut wait about 100 ms. A `partial` search in that time may lack the shard, and says so.

## What did not work

A hub that reached no search node at all went on through one carrier, where it should make way for another hub (`HubTest`). A hub now takes a detour
only for a search that another hub has declined already.
