# foreign-gateway-writes

Status: fixed
Rank: 1

A node of another cluster was not refused by staging, so its writes were acknowledged into the wrong shards.

## Who found it

An independent tester, a model that wrote none of the code, on real processes. The same gap is `foreign-folder-breaks-the-cut`.

## How it showed

112 of 200 acknowledged new items answered 404, and 106 of 200 deleted ones were still served. A node on an old cluster's folder pushed the new
cluster's cut past its head, or stopped sound nodes with "has forked".

## The cause

Only requests to the control group named their cluster.

## The fix

The peer hello names it, and both ends refuse another. A node without a cluster may connect. When it gets one, it closes its connections to other
clusters and repeats its hello on the rest, ahead of any other message.

## The test

`SystemRuntimeTest.nodesOfDifferentClustersAreRefusedAlsoOnAConnectionFromBeforeTheyJoined` on sockets, and
`JoiningTest.nodesOfDifferentClustersExchangeNothing`.

## The cost

A new field in the peer protocol.
