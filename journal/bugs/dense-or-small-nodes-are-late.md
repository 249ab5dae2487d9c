# dense-or-small-nodes-are-late

Status: fixed
Rank: 3

After a start, full nodes and those of one core acknowledged more than they served in 5 s.

## Who found it

The project's own runs. The manual listed it as a known miss.

## How it showed

Freshness passed 5 s while a node's code was not yet compiled, though few writes were throttled.

## The cause

A shard held live writes back only once its index had proved slow, and always allowed 1,000 changes, however many shards shared the node.

## The fix

A shard takes only what its index [has shown](../hard-window.md) that it can serve. Its trial falls to 100 changes if the index is slow, or its node has many shards.

## The test

`BurstsTest.suddenFloodIsServedInTime`, with an index of 300 changes a second. It fails without the fix. No full machine was run.

## The cost

Senders are throttled sooner, and a large write to an idle shard takes several rounds.
