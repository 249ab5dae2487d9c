# Runs of a wide fleet

## What does a search cost before it has anything to rank?

The [fixed tree](search-tree.md) was only simulated. Its target is 130 µs of machines' CPU for each shard, with the kernel and the network. One large machine cannot say that:
its loopback is far cheaper than a network, and its processes share caches and cores. So this needs real machines, and enough of them for relays, which begin at 25 shards.
The first run has 32 shards on 96 machines, to see where the time goes.
