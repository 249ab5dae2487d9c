# writes-stop-without-control

Status: fixed
Rank: 2

Without a majority of the control nodes, writes stopped after 10,000 changes a shard, though they are promised to go on.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

Writes were `throttled` with "the index is catching up" until the control nodes returned.

## The cause

Those nodes keep the cut. A leader took a cut that stood still for an index that was overloaded, and the assembler stopped after 16 generations that
it could not release.

## The fix

While releases fail, the assembler goes on building, and tells the leader how far the search replicas have come. The leader paces writes by that.
Freshness is still reported by the cut.

## The test

`WithoutKeepersTest`.

## The cost

A new message between nodes.
