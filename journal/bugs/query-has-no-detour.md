# query-has-no-detour

Status: open
Rank: 2

With fewer than three search copies, a gateway whose link to the only replica at the cut is cut fails its queries for that shard.

## Who found it

The simulator's scenario `one-part`, when its clients also used the two nodes at the ends of the cut link.

## How it showed

With one search copy, a get through the cut-off gateway had no answer for 5 s. With two copies on nodes that were cut from each other, the same
happened, probably because only the assembler's own copy kept up. No answer was wrong.

## The cause

From reading: `Scatter` asks each replica itself, and uses a relay only to spread a search of over 48 calls.

## What was done

Nothing yet. A later attempt could send what no replica has answered through `QueryRelay` on a third node.

## The test

Take the call of `avoidAll` out of `Scripts.eachPartInTurn`, and run seed 1 or 2.
